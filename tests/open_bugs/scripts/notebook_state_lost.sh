#: Hangs, crashes, stopped jobs and slowness
#: In a notebook, a call fails and the same cell makes a second call on its argument: that variable is lost.
#: Shows: FAULT: the state is lost, and 3 cells raised the TypeError
# In IPython a state is spun up, one step is called with a bad argument and raises before it changes anything,
# and the same cell calls it again. Right: the state goes on from the spin-up. Control: no bad step.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=2 IPYTHONDIR=$D/ipython
[ "$2" = control ] && bad="pass" || bad='step(state, "1"); step(state, 1);'
cat > cells <<P
import numpy as np, tessel
@tessel.task
def step(state: tessel.ReadWrite[np.ndarray], dt): state += 1.0 * dt

state = np.zeros(1)
step(state, 100); print("spun", "up")
$bad
step(state, 1);
open("result", "w").write(str(tessel.sync(state)[0]));
P
timeout 100 "$PYTHON" -m IPython --simple-prompt --no-banner < cells > out 2>&1
grep -q "spun up" out || broken "the cells did not run: $(tail -5 out)"
got=$(cat result 2>/dev/null)
[ "$got" = 101.0 ]; verdict $? "the state is ${got:-lost}, and $(grep -c '^TypeError: ' out) cells raised the TypeError; line by line it is 101.0"
