# An edit makes an `except` block, which every run enters, read a freed state that cannot be made again. The job still finishes.
. "$(dirname "$0")/../../open_bugs/scripts/job.bash"
cat > job.py <<P
import os, numpy as np, tessel
@tessel.task
def step(state: tessel.ReadWrite):
    state += np.random.default_rng().random(state.shape)
mean = tessel.task(lambda state: float(state.mean()))
state = np.zeros(200_000)
for year in range(5):
    step(state)
    print(year, tessel.sync(mean(state)))
    try:
        open("missing")
    except OSError:
        pass
assert not os.path.exists("$D/ctl/stop")
P
touch ../ctl/stop; stops job.py; rm ../ctl/stop; sed -i 's/pass$/print(state.max())/' job.py
for go in 1 2; do run job.py; status=$?; [ $status = 0 ] && break; done
verdict $status "resume $go ended with $status"
