# A trusted line reads an undeclared file before a task has changed it. With `daily`, that task's line is trusted too.
. "$(dirname "$0")/../../open_bugs/scripts/job.bash"
echo 1 > forcing.txt
cat > study.py <<P
import time, numpy as np, tessel
from pathlib import Path
overtaken = Path(tessel.untracked("$D/ctl/overtaken"))
@tessel.task
def step(state: tessel.ReadWrite, day):
    state += float(Path("forcing.txt").read_text())
    if day == 619:
        overtaken.touch()
@tessel.task
def new_forcing(day):
    if day != 600:
        return
    while not overtaken.exists():
        time.sleep(0.01)
    time.sleep(0.5)  # For the nodes to free the steps' states.
    Path("forcing.txt").write_text("2")
@tessel.task
def mean(state):
    return float(state.mean())
overtaken.unlink(missing_ok=True)
state = np.zeros(1000)
for day in range(620):
    if day == 600 or "$2" == "daily":
        new_forcing(day)
    step(state, day)
    if day % 100 == 50:
        tessel.sync(mean(state))
print(tessel.sync(state)[0])
P
export TESSEL_SLOTS=4
got=$(run study.py)
[ "$got" = 640.0 ]; verdict $? "'$got'; line by line: 640.0"
