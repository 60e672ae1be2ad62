#: Correct scripts that are refused
#: A notebook's first call, if the last kernel changed an old file and was killed before it called a task. Make the
#: change again, or set `TESSEL_RESUME=keep`.
#: Shows: (?s)was killed before it called a task.*FAULT: the state is 50
# A named notebook's kernel is killed. In the next, a cell reads the state file and sets it to 50, with no call,
# and that kernel is killed too. Right: the third starts from 50, as on 0.3.0. control: the first kernel is not killed.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir work; cd work; printf 100 > state
export TESSEL_SLOTS=1 IPYTHONDIR=$D/ipython JPY_SESSION_NAME=$PWD/a.ipynb
kernel() { timeout 60 "$PYTHON" -m IPython --simple-prompt --no-banner >> "$D/out" 2>&1 <<P
import os, pathlib, tessel
@tessel.task
def step(state: tessel.ReadWriteFile): state.write_text(str(int(state.read_text()) + 1))

state = pathlib.Path("state")
print(state.read_text())
$1
P
}
[ "$2" = control ] || end='os.kill(os.getpid(), 9)'
kernel "step(state); step(state); tessel.barrier(); $end"
kernel 'state.write_text("50"); os.kill(os.getpid(), 9)'
[ "$(cat state)" = 50 ] || broken "$(cat "$D/out")"
kernel 'step(state); step(state); tessel.barrier()'
cat "$D/out"; [ "$(cat state)" = 52 ]; verdict $? "the state is $(cat state); line by line 52"
