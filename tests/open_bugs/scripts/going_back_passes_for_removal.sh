#: Lost data
#: A resume makes a stopped run's file again, ahead of a task that then fails. Going back removes it, which passes for the
#: script's own removal. So `discard` or `--fresh` deletes the stopped run's file too, and names nothing.
#: Shows: FAULT: the first run's result is nowhere
source "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; mkdir work; cd work
cat > "$D/study.py" <<P
import os, time, tessel
from pathlib import Path
gate = Path(tessel.untracked("$D/tmp"), "gate")
@tessel.task
def new_step():
    while not (gate.exists() or "$CONTROL"):
        time.sleep(0.02)
    raise ValueError("a typo")
# new_step()
Path("result").write_text("precious".upper())
# gate.touch(); tessel.barrier()
raise RuntimeError("stop here")
P
stopped "$T" run "$D/study.py"
sed -i "s/^# //" "$D/study.py"
"$T" run ${CONTROL:+--sequential} "$D/study.py" 2> "$D/err"
grep -q "a typo" "$D/err" || broken "$(cat "$D/err")"
"$T" discard --all || broken "discard failed"
grep -rqs PRECIOUS . "$D/home/rolled-back" && verdict 0 "the first run's result is kept"
verdict 1 "the first run's result is nowhere"
