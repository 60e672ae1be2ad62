# All of a script's work is in a handler, and an edit wants a freed state that cannot be made again. That is done anew.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER; mkdir work; cd work
guard='try:
    state = np.load("cache.npy")
except FileNotFoundError:'
cat > job.py <<P
import os, numpy as np, tessel
@tessel.task
def step(state: tessel.ReadWrite):
    state += np.random.default_rng().random(state.shape)
mean = tessel.task(lambda state: float(state.mean()))
$guard
    state = np.zeros(200_000)
    for year in range(6):
        step(state)
        print(year, tessel.sync(mean(state)), flush=True)
        # edit
        if year == 4 and os.path.exists("$D/stop"):
            raise RuntimeError("stop here")
    np.save("cache.npy", state)
P
stopped "$T" run job.py
sed -i 's/# edit/print(state.max())/' job.py
for go in 1 2 3; do timeout 60 "$T" run job.py 2> ../err; status=$?; tail -2 ../err; [ $status = 0 ] && break; done
verdict $status "resume $go ended with $status"
