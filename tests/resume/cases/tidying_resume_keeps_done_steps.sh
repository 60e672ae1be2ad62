# A resume ends before it has caught up, and its `finally` wants a freed state that cannot be made again. No done step is discarded.
. "$(dirname "$0")/../../open_bugs/scripts/job.bash"
cat > job.py <<P
import os, numpy as np, tessel
end = open(tessel.untracked("$D/ctl/end")).read().split()
@tessel.task
def step(state: tessel.ReadWrite):
    state += np.random.default_rng().random(state.shape)
mean = tessel.task(lambda state: float(state.mean()))
state = np.zeros(200_000)
try:
    for year in range(6):
        step(state)
        print(year, tessel.sync(mean(state)), flush=True)
        if year == int(end[0]):
            raise {"error": OSError, "interrupt": KeyboardInterrupt}[end[1]]
finally:
    np.save("checkpoint.npy", state)
P
echo 4 error > ../ctl/end; stops job.py; mv ../first ../shown
for how in error interrupt; do
  echo 1 $how > ../ctl/end; stops job.py
  grep -q "gave a different result" ../first.err || broken "$(cat ../first.err)"
done
echo 9 none > ../ctl/end; finishes job.py > ../last
head -5 ../last | cmp - ../shown; verdict $? "$(cat ../shown ../last)"
