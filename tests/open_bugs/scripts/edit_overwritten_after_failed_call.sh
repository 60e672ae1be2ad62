#: Lost data
#: Someone changes a file between two of the script's writes to it, and both come after a call that then fails. Line by
#: line neither happens. The change is not saved, though the run says that it stays.
#: Shows: FAULT: the person's line is nowhere
source "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; mkdir work; cd work
cat > "$D/study.py" <<P
import os, time, tessel
from pathlib import Path
control = Path(tessel.untracked("$D/tmp"))
def wait_for(name):
    while not (control / name).exists():
        time.sleep(0.02)
@tessel.task
def model():
    wait_for("gate")
    raise RuntimeError("stop here")
model()
with open("notes", "a") as notes:
    notes.write("the model has run\n")
(control / "ahead").touch()
wait_for("edited")
if not "$CONTROL":
    Path("notes").write_text("all done\n")
(control / "gate").touch()
P
echo first > notes
"$T" run "$D/study.py" 2> "$D/err" & run=$!
await "$D/tmp/ahead"
echo PRECIOUS >> notes
touch "$D/tmp/edited"; wait $run
grep -q "stop here" "$D/err" || broken "$(cat "$D/err")"
grep "^tessel: " "$D/err"; cat notes
"$T" discard --all || broken "discard failed"
grep -rq PRECIOUS "$D" && verdict 0 "the person's line is kept"
verdict 1 "the person's line is nowhere"
