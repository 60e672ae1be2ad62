#: Lost data
#: Calls overwrite a cached work array or a model's saved one, and one of them runs again on a resume. Later done calls then
#: get trials, whose results replace theirs, so tasks that are not repeatable print other values. The same happens to a job
#: of 0.4.0 under `--old-results take`. Make the array in each call.
#: Shows: FAULT: \d of 4 synced values changed
# `control`: each call makes its own array.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; mkdir work; cd work
cat > job.py <<'P'
import functools, os, sys, numpy, tessel
def work_array():
    return numpy.zeros(100)
if sys.argv[1] != "control":
    work_array = functools.cache(work_array)
@tessel.task
def simulate(member):
    work = work_array()
    work[:] = numpy.random.default_rng().random(100)
    if member == 1:
        os.stat(tessel.untracked("../archive"))
    return float(work.sum())
for mean in [simulate(member) for member in range(6)][2:]:
    print("mean", tessel.sync(mean), file=sys.stderr)
P
timeout 100 "$T" run job.py "$2" 2> ../err; grep ^mean ../err > ../first
grep -q FileNotFoundError ../err && [ "$(wc -l < ../first)" = 4 ] || broken "the first run: $(cat ../err)"
touch ../archive
timeout 100 "$T" run job.py "$2" 2> ../err && grep ^mean ../err > ../second || broken "the resume failed"
changed=$(grep -cvxFf ../first ../second); verdict "$changed" "$changed of 4 synced values changed"
