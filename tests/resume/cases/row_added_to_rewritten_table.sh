# The script adds to a history file and drops repeated rows. After the stop, the user adds a row.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER
mkdir w && cd w && echo old > history && sleep 1
cat > s.py <<P
import os, pathlib, tessel
@tessel.task
def step(i):
    return i
with open("history", "a") as file:
    print(tessel.sync(step(1)), file=file)
pathlib.Path("history").write_text("".join(dict.fromkeys(open("history"))))
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
stopped "$T" run s.py; sleep 1; echo mine >> history
timeout 60 "$T" run s.py; status=$?
[ "$status $(xargs < history)" = "0 old 1 mine" ]; verdict $? "exit $status, history:" $(cat history)
