#: Hangs, crashes, stopped jobs and slowness
#: A resume that fails before it has caught up runs a done leg of a model again, and throws that result away.
#: Shows: exit 0; 1 done legs ran again
# A model runs 20 legs on one restart file, with unseeded noise. The script prints the last result, and is stopped. The
# resume raises at leg 10, since a file is out of reach. The next one gets through.
# Right: it prints the same result, and no done leg has run again. With `control`, the resume does not raise.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
cat > job.py <<'P'
import os, numpy as np, tessel
SIDE = tessel.untracked(os.path.abspath("side"))
@tessel.task
def leg(restart: tessel.ReadWriteFile, i):
    with open(SIDE + "/starts", "a") as file:
        file.write(f"{i}\n")
    np.save(restart, np.load(restart) + np.random.default_rng().random(20_000))
for i in range(20):
    if i == 10 and os.path.exists(SIDE + "/unmounted"):
        raise FileNotFoundError("no forcing for this leg")
    leg("restart.npy", i)
print(np.load("restart.npy").sum())
if os.path.exists(SIDE + "/stop"):
    raise RuntimeError("stop here")
P
"$PYTHON" -c 'import numpy as np; np.save("restart.npy", np.zeros(20_000))'
run() { TESSEL_SLOTS=2 timeout 90 "$T" run job.py; }
mkdir side; touch side/stop; run > first 2> err; grep -q "stop here" err || broken "$(cat err)"
rm side/*; touch side/starts
[ "$2" = control ] || { touch side/unmounted; run 2>&1 | grep -v '^ '; rm side/unmounted; }
run > last; status=$?; again=$(wc -l < side/starts)
[ "$status $again" = "0 0" ] && cmp -s first last
verdict $? "first run: $(cat first); last run: $(cat last), exit $status; $again done legs ran again"
