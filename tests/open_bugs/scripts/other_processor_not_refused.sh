#: Wrong answers
#: A node whose processor has other features than the script's machine gets tasks all the same, so floats can differ in
#: their last bits. A warning names the node. Use one kind of machine.
#: Shows: (?s)FAULT: the node joined.*floats may differ
# A job's settings are made as if on another processor, and this process takes them on as a worker would.
. "$(dirname "$0")/lib.bash"
cat > s.py <<'P'
from unittest import mock
from tessel.values import setup
with mock.patch.object(setup, "_processor", return_value=["sve3"]):
    settings = setup.make_setup()
try:
    setup.adopt(settings)
    print("joined")
except RuntimeError:
    print("refused")
P
got=$(env -u TESSEL_CLUSTER "$PYTHON" s.py) || broken "the script failed"
[ "$got" = refused ]; verdict $? "the node $got"
