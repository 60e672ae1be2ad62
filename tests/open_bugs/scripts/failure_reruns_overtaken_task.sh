#: Wrong answers
#: Tasks update a file before and after a call that fails, and the script has synced it. The earlier task runs again,
#: though it was done. If it is not repeatable, the file lacks its update until the resume. The run names the file.
#: Varies: nothing says when the nodes free a version.
#: Shows: FAULT: the table has no row of the done task
source "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; mkdir work; cd work
cat > "$D/study.py" <<P
import os, time, tessel
from pathlib import Path
gate = Path(tessel.untracked("$D/tmp"), "gate")
@tessel.task
def measure(path: tessel.ReadWriteFile, name):
    with open(path, "a") as file:
        print(name, time.time(), file=file)
@tessel.task
def model():
    while not gate.exists():
        time.sleep(0.02)
    raise RuntimeError("stop here")
tessel.sync(measure("table", "first"))
model()
if not "$CONTROL":
    measure("table", "second")
tessel.sync("table")
for number in range(20):  # Meanwhile the nodes free the first version.
    tessel.sync(tessel.task(time.sleep)(0.05))
gate.touch()
P
echo head > table
TESSEL_SLOTS=2 "$T" run "$D/study.py" 2> "$D/err"
grep -q "stop here" "$D/err" || broken "$(cat "$D/err")"
grep "^tessel: " "$D/err"
grep -q first table && verdict 0 "the table has the done task's row"
verdict 1 "the table has no row of the done task"
