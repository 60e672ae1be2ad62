#: Correct scripts that are refused
#: A notebook seeds Python's or NumPy's global generator before `import tessel`, and a task draws from it. Pass each task
#: a seed.
#: Shows: FAULT: refused
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
export TESSEL_SLOTS=1 IPYTHONDIR=$D/ipython
"$PYTHON" -m IPython --simple-prompt --no-banner > out 2>&1 <<'P'
import pathlib, random; random.seed(1)
import tessel
draw = tessel.task(lambda: random.random())
pathlib.Path("drawn").write_text(str(draw()))
P
grep -q "draws from the global generator" out && verdict 1 refused
got=$(cat drawn)
[ "$got" = 0.13436424411240122 ]; verdict $? "got $got; line by line: 0.13436424411240122"
