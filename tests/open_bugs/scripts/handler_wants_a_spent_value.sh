#: Correct scripts that are refused
#: If an edit makes an `except` block read a freed value that comes out differently when it is made again, each resume
#: stops, unless the block goes on with a script's `for` loop and no call is in a `try`. Read it outside the block, or add `--fresh`.
#: Shows: (?s)FAULT: resume 2 ended with 1.*add --fresh
. "$(dirname "$0")/job.bash"
cat > job.py <<P
import os, numpy as np, tessel
@tessel.task
def step(state: tessel.ReadWrite):
    state += np.random.default_rng().random(state.shape)
mean = tessel.task(lambda state: float(state.mean()))
state = np.zeros(200_000)
year = 0
while (year := year + 1) < 6:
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
