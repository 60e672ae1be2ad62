#: Wrong answers
#: Code that a host other than IPython runs, such as Python's `code` console, seeds Python's or NumPy's global generator
#: before `import tessel`. Tasks that draw from it ignore the seed. Import Tessel first.
#: Shows: FAULT: got 0\.\d+;
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
TESSEL_SLOTS=1 "$PYTHON" -m code <<'P'
import pathlib, random; random.seed(1)
import tessel
draw = tessel.task(lambda: random.random())
pathlib.Path("drawn").write_text(str(draw()))
P
got=$(cat drawn)
[ "$got" = 0.13436424411240122 ]; verdict $? "got $got; line by line: 0.13436424411240122"
