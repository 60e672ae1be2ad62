#: Wrong answers
#: In a copy of a killed job's folder, done-markers that were ahead of their tasks are trusted. Give `--moved-from`.
#: Varies: only a sleep orders it.
#: Shows: FAULT: status 0
# The script touches a done-marker after each call, and so ahead of its task. It is killed. The folder is copied with
# `cp -a`, and the same command is given there. That neither asks nor resumes: it skips all members, and ends with 0.
# Control: the command is given in the first folder.
. "$(dirname "$0")/job.bash"
cat > study.py <<'E'
import glob, os, time, tessel
from pathlib import Path
CTL = tessel.untracked(os.path.abspath("../ctl"))
@tessel.task
def simulate(member, out: tessel.WriteFile):
    for _ in range(600):
        if not os.path.exists(f"{CTL}/stop"): break
        time.sleep(0.1)
    Path(out).write_text(str(member))
for member in range(4):
    if not os.path.exists(f"{member}.done"):
        simulate(member, f"{member}.out")
        Path(f"{member}.done").touch()
if os.path.exists(f"{CTL}/stop"):
    os.kill(os.getpid(), 9)
print(len(glob.glob("*.out")))
E
touch ../ctl/stop; stops study.py; sleep 4; rm ../ctl/stop
[ $CONTROL ] || { cp -a ../job ../copy && cd ../copy; }
got=$(run study.py 2>../err); status=$?; cat ../err
refused $status ../err && verdict 0 "it asks"
[ "$got" = 4 ]
verdict $? "status $status, with $got of 4 members"
