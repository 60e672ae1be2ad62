#: Wrong answers
#: A file that the script removed ahead of a task that failed comes back with a second hard link, in the undo log.
#: If you edit it in place, the job's original changes too. Programs such as `gzip` refuse it. Resume or discard the job first.
#: Shows: FAULT: input has 2 links
# control: the script does not remove the file.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir w && cd w; echo 1 > input
cat > s.py <<P
import os, time, tessel
go = tessel.untracked("$D/go")
@tessel.task
def step():
    while not os.path.exists(go):
        time.sleep(0.05)
    raise RuntimeError("stop here")
step()
if "$2" != "control":
    os.remove("input")
open(go, "w").close()
P
stopped "$T" run s.py
links=$(stat -c %h input) || broken "the file has not come back"
[ "$links" = 1 ]; verdict $? "input has $links links; line by line: 1"
