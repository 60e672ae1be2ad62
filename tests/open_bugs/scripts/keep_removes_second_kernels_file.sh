#: Wrong answers
#: After two kernels have died in a row, `TESSEL_RESUME=keep` can remove the second one's files. They are saved in
#: `$TESSEL_HOME/rolled-back`.
#: Shows: FAULT: the folder has first third
# Each of two kernels writes a file, and is killed. Right: the third, with `keep`, leaves the second's file.
# control: the first kernel is shut down.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir work; cd work
export TESSEL_SLOTS=1 IPYTHONDIR=$D/ipython JUPYTER_RUNTIME_DIR=$D/tmp JPY_SESSION_NAME=$PWD/a.ipynb
timeout 120 "$PYTHON" - "$2" <<'P' || broken "a kernel failed"
import os, sys
from jupyter_client.manager import start_new_kernel
SET_UP = """import tessel
@tessel.task
def save(out: tessel.WriteFile):
    open(out, "w").write(out)"""
def session(name, is_killed):
    kernel, client = start_new_kernel()
    for code in SET_UP, f"save({name!r})":
        assert client.execute_interactive(code)["content"]["status"] == "ok"
    kernel.shutdown_kernel(now=is_killed)
    assert os.path.exists(name)
session("first", "control" not in sys.argv)
session("second", True)
os.environ["TESSEL_RESUME"] = "keep"
session("third", False)
P
[ -e second ]; verdict $? "the folder has" *
