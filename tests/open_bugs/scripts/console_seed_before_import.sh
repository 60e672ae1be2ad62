#: Correct scripts that are refused
#: At a prompt, or in a function that a test runner calls, `import tessel` comes after that of `random` or `numpy.random`,
#: and a task draws from it. Import Tessel first, and pass each task any seed.
#: Shows: FAULT: refused
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
TESSEL_SLOTS=1 "$PYTHON" -m code > out 2>&1 <<'P'
import pathlib, random; random.seed(1)
import tessel
draw = tessel.task(lambda: random.random())
pathlib.Path("drawn").write_text(str(draw()))
P
grep -q "may have been seeded before" out && verdict 1 refused
got=$(cat drawn)
[ "$got" = 0.13436424411240122 ]; verdict $? "got $got; line by line: 0.13436424411240122"
