#: Lost data
#: A task's failure ends the run, and a file stays because someone else has changed it or has it open to write. If the
#: script had overwritten it after that call, what it wrote there before the call is not saved. A resume makes it again.
#: Shows: FAULT: the result from before the failure is nowhere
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
Path("summary").write_text("precious".upper())
model()
Path("summary").write_text("line by line, this is never written")
(control / "ahead").touch()
wait_for("opened")
(control / "gate").touch()
P
"$T" run "$D/study.py" 2> "$D/err" & run=$!
await "$D/tmp/ahead"
[ "$CONTROL" ] || exec 7<> summary  # A viewer, which changes nothing.
touch "$D/tmp/opened"; wait $run; exec 7>&-
grep -q "stop here" "$D/err" || broken "$(cat "$D/err")"
grep "^tessel: " "$D/err"
grep -rqs PRECIOUS . "$D/home/rolled-back" && verdict 0 "the result is kept"
verdict 1 "the result from before the failure is nowhere"
