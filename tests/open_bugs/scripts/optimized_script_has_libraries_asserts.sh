#: Wrong answers
#: Workers lack the script's `-O` and `-b` flags, so libraries' asserts run in tasks. Do without those flags.
#: Shows: FAULT: the script has \('none', 1\), and the
# Under `python -O`, a task must run as the script does, with no `assert` in a library. Control: no -O.
. "$(dirname "$0")/notebook.bash"
mkdir work && cd work
cat > study.py <<'P'
import sys
import html.parser
from tessel import task

def checks():
    try:
        html.parser.HTMLParser().parse_pi(0)  # It begins with an assert.
    except AssertionError:
        return "asserts", sys.flags.optimize
    return "none", sys.flags.optimize

print(checks(), task(checks)(), sep="\n")
P
timeout 100 "$PYTHON" $([ "$CONTROL" ] || echo -O) study.py >out 2>err || { refused $? err && verdict 0 refused; broken "$(tail -1 err)"; }
[ "$(head -1 out)" = "$(tail -1 out)" ]
verdict $? "the script has $(head -1 out), and the task $(tail -1 out)"
