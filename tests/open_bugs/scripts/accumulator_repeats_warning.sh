# No fault. One update of a 2 MB Accumulate overflows. The script counts warnings with catch_warnings(record=True).
# Right: 1 warning. The fault: one for each slab. Second argument: `control` uses an array too small to be split.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
cat > job.py <<'P'
import sys, warnings, numpy as np, tessel
@tessel.task
def scale(field: tessel.Accumulate[np.ndarray], factor):
    field *= factor
field = np.full(100 if sys.argv[1:] == ["control"] else 262144, 1e300)
with warnings.catch_warnings(record=True) as seen:
    warnings.simplefilter("always")
    for step in range(150):
        scale(field, 1e10 if step == 130 else 1.0)
    tessel.sync(field)
print(len(seen))
P
timeout 50 "$T" run job.py $2 > out 2> err; status=$?
[ "$(cat out)" = 1 ]
verdict $? "exit $status, $(cat out) warnings (line by line: 1)"
