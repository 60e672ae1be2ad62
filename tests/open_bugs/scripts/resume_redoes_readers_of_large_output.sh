#: Wrong answers
#: A task reads, undeclared, a file of 64 MiB or more that the job itself wrote. Every resume says that the file has changed, and
#: runs the task again, so one that is not repeatable gives another result than was printed. Declare it `ReadFile`.
#: Shows: FAULT: exit 0, and 0 of 2 printed results came back
# Right: the resume prints the same. Control, as a second argument: `control` has a file of 60 MB.
. "$(dirname "$0")/lib.bash"
unset TESSEL_CLUSTER; size=70; [ "$2" = control ] && size=60
cat > job.py <<P
import os, numpy as np, tessel
@tessel.task
def make_forcing():
    np.save("forcing.npy", np.ones($size * 10**6 // 8))
    return "forcing.npy"
@tessel.task
def simulate(member, name):
    return np.load(name).mean() + np.random.default_rng().random()
name = tessel.sync(make_forcing())
for member in range(2):
    print(simulate(member, name))
assert not os.path.exists(tessel.untracked("$D/stop")), "stop here"
P
stopped "$T" run job.py > first
timeout 60 "$T" run job.py > second; status=$?
cmp -s first second; verdict $? "exit $status, and $(grep -cFf first second) of 2 printed results came back"
