# Two runs of one command in one folder differ by a variable that only a settings file names, and each has its own state file.
# Run 1 is killed half way, as at its time limit. Run 2 then runs to its end, and run 1 is submitted again.
# `control`: run 2 is left out. Right: state1.txt ends as 110, or a run is refused.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER
cat > study.py <<P
import os, time, tessel
@tessel.task
def step(state: tessel.ReadWriteFile):
    value = int(open(state).read())
    with open(state, "w") as file:
        file.write(str(value + 1))
tessel.untracked("$D/slow"), tessel.untracked("$D/half")
for year in range(10):
    step(os.path.expandvars(open("settings.txt").read().strip()))
    if year == 4:
        tessel.barrier()
        if os.path.exists("$D/slow"):
            open("$D/half", "w").close()
            time.sleep(60)
P
echo 100 > state1.txt; echo 200 > state2.txt; touch slow; echo 'state$MEMBER.txt' > settings.txt
MEMBER=1 "$T" run study.py & started+=($!)
await half; kill -9 $!; wait; rm slow
[ "$2" = control ] || MEMBER=2 timeout 60 "$T" run study.py
echo "run 1 again:"; MEMBER=1 resumed state1.txt "$T" run study.py
