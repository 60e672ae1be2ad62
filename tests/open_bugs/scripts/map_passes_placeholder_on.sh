#: Wrong answers
#: From Python 3.14, `tessel.map` of a task's `partial` passes `functools.Placeholder` itself to the task, and the mapped
#: value last. Use a `lambda`.
#: Shows: FAULT: \['Placeholder-2000ocean'\]
# control: the year is given by keyword.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
"$PYTHON" -c 'import sys; sys.exit(sys.version_info < (3, 14))' || needs "Python 3.14"
cat > study.py <<'P'
import sys, tessel
from functools import Placeholder, partial
@tessel.task
def label(name, year, suffix=""):
    return f"{name}-{year}{suffix}"
one = partial(label, year=2000) if "control" in sys.argv else partial(label, Placeholder, 2000)
print(tessel.map(one, ["ocean"]))
P
expected="['ocean-2000']"  # `--sequential` has the same fault.
got=$(timeout 60 "$T" run study.py $2)
[ "$got" = "$expected" ]; verdict $? "${got:-nothing}; line by line $expected"
