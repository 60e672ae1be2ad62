#: Hangs, crashes, stopped jobs and slowness
#: The inputs of tasks whose errors you caught stay on the nodes until the job ends, since a resume may try them again.
#: Shows: FAULT: the nodes store \d+ MiB
# No fault. A script catches each member's exception and moves on, and keeps no value. Right: the members' inputs,
# which nothing can name any more, are freed. The fault: they all stay on the nodes until the job ends.
# Second argument: `control` has the tasks return None instead of raising.
. "$(dirname "$0")/lib.bash"
cat > job.py <<'P'
import os, sys, time, numpy as np, tessel
raises = sys.argv[1] != "control"
@tessel.task
def simulate(i):
    return np.full(1_250_000, float(i))
@tessel.task
def fit(field):
    if raises:
        raise ArithmeticError("no convergence")
@tessel.task
def warm():
    pass
for i in range(40):
    result = fit(simulate(i))
    try:
        tessel.sync(result)
    except ArithmeticError:
        pass
tessel.sync(warm()); time.sleep(3); open("started", "w").close()
while not os.path.exists("go"):
    time.sleep(0.05)
P
up --nodes 2 --slots 1
timeout 100 "$T" run job.py "$2" & script=$!; await started
stored=$(du -smc cluster/data/node* | tail -1 | cut -f1); touch go; wait $script || broken "the job failed"
[ "$stored" -lt 100 ]
verdict $? "the nodes store $stored MiB after 40 members of 10 MB, none of which the script can name"
