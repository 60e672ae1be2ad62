#: Wrong answers
#: A notebook seeds Python's or NumPy's global generator before `import tessel`: tasks that draw from it ignore the
#: seed. Import Tessel first.
#: Shows: FAULT: got 0\.\d+;
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
export TESSEL_SLOTS=1 IPYTHONDIR=$D/ipython
"$PYTHON" -m IPython --simple-prompt --no-banner > out 2>&1 <<'P'
import pathlib, random; random.seed(1)
import tessel
draw = tessel.task(lambda: random.random())
pathlib.Path("drawn").write_text(str(draw()))
P
got=$(cat drawn)
[ "$got" = 0.13436424411240122 ] || grep -q TaskMisuse out; verdict $? "got $got; line by line: 0.13436424411240122"
