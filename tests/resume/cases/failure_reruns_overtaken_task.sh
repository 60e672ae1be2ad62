# Tasks update a file before and after a call that fails. The done one's row must stay. With `unsynced`, the script runs ahead of it.
# With `caught` too, other failures come first. With `trusted`, the failing line has made many calls.
source "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER; mkdir work; cd work
cat > "$D/study.py" <<P
import os, time, tessel
from pathlib import Path
gate = Path(tessel.untracked("$D/tmp"), "gate")
called = gate.with_name("called")
@tessel.task
def measure(path: tessel.ReadWriteFile, name):
    while "$2" == "unsynced" and not called.exists():
        time.sleep(0.02)
    with open(path, "a") as file:
        print(name, time.time(), file=file)
@tessel.task
def model(fails):
    if not fails:
        return
    while not gate.exists():
        time.sleep(0.02)
    raise RuntimeError("stop here")
def models(*fails):
    return [model(each) for each in fails]
tessel.sync(models(*[False] * 300 * ("$3" == "trusted")))
for _ in range(5 * ("$3" == "caught")):
    try:
        tessel.sync(tessel.task(lambda: int("an earlier failure"))())
    except ValueError:
        pass
first = measure("table", "first")
if "$2" != "unsynced":
    tessel.sync(first)
models(True)
if "$2" != "control":
    measure("table", "second")
called.touch()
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
