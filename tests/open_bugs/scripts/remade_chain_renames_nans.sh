#: Hangs, crashes, stopped jobs and slowness
#: Both copies of a result are lost, and it holds NaN objects that a chain of short tasks made in a large list or dict:
#: the job stops, and needs `--fresh`. Use `np.nan`, or an array.
#: Varies: the chain must be cut into other units when it is made again, and timing decides that.
#: Shows: FAULT: the resume exits with 1
. "$(dirname "$0")/lib.bash"
cat > job.py <<P
import os, time, tessel
@tessel.task
def step(history):
    time.sleep(0.003)
    return [*history, float("nan")]
history = []
for _ in range(600):
    history = step(history)
print(len(set(tessel.sync(history))))
assert not os.path.exists("stop"), "stop here"
P
up --nodes 2 --slots 1; stopped "$T" run job.py; "$T" down > /dev/null; rm -r cluster/data/node?; up
timeout 90 "$T" run job.py; status=$?; verdict $status "the resume exits with $status"
