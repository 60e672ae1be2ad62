# Two tasks that differ by a variable run one command in one folder, each on its own state file. Task 1 is killed half way, as at
# its time limit. Task 2 then runs to its end, and task 1 is submitted again. `control`: task 2 does not run.
# Right: state1.txt ends as 110, or a run is refused.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
cat > study.py <<P
import os, time, tessel
@tessel.task
def step(state: tessel.ReadWriteFile):
    value = int(open(state).read())
    with open(state, "w") as file:
        file.write(str(value + 1))
tessel.untracked("$D/slow"), tessel.untracked("$D/half")
for year in range(10):
    step(f"state{os.environ['MEMBER']}.txt")
    if year == 4:
        tessel.barrier()
        if os.path.exists("$D/slow"):
            open("$D/half", "w").close()
            time.sleep(60)
P
echo 100 > state1.txt; echo 200 > state2.txt; touch slow
MEMBER=1 "$T" run study.py & started+=($!)
await half; kill -9 $!; wait; rm slow
[ "$2" = control ] || MEMBER=2 timeout 60 "$T" run study.py
echo "task 1 again:"; MEMBER=1 resumed state1.txt "$T" run study.py
