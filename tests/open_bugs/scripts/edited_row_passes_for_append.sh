#: Wrong answers
#: While a run is alive, someone else adds rows to a file that it appends to, and one of the run's earlier rows is also
#: edited, keeping its length. The resume keeps the added rows, and undoes the edit unasked. Stop the run before you edit.
#: Shows: FAULT: exit 0, the edit is gone
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir w; cd w
cat > s.py <<P
import os, time, tessel
with open("rows", "a") as file:
    file.write("ours\n" * 20)
if os.path.exists("$D/stop"):
    open(tessel.untracked("$D/written"), "w").close()
    while not os.path.exists(tessel.untracked("$D/edited")):
        time.sleep(0.01)
    raise RuntimeError("stop here")
P
{ await "$D/written"; printf edit 1<> rows; echo more >> rows; touch "$D/edited"; } &
stopped "$T" run s.py; wait
timeout 60 "$T" run s.py; status=$?
grep -q edit rows && verdict 0 "exit $status" || verdict 1 "exit $status, the edit is gone"
