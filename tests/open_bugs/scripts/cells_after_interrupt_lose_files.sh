#: Lost data
#: A kernel that is shut down while an interrupted cell's task still runs drops the files of all later cells, and says
#: nothing. Call `tessel.barrier()` first.
#: Shows: FAULT: the result is ''
# A cell is interrupted. The next writes a file, and shows its call's result. Then the kernel is shut down, and another
# is opened and closed. Right: the file is there. control: there is no interrupted cell.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir work; cd work
export TESSEL_SLOTS=4 IPYTHONDIR=$D/ipython JUPYTER_RUNTIME_DIR=$D/tmp JPY_SESSION_NAME=$PWD/a.ipynb
timeout 120 "$PYTHON" - "$2" <<'P' || broken "a kernel failed"
import os, sys, time
from jupyter_client.manager import start_new_kernel
def cell(code):
    assert client.execute_interactive(code)["content"]["status"] == "ok"
kernel, client = start_new_kernel()
cell("""import os, pathlib, time, tessel
BEGUN = tessel.untracked(os.path.abspath("../begun"))
@tessel.task
def mistake():
    os.mkdir(BEGUN)
    time.sleep(100)
@tessel.task
def save(out: tessel.WriteFile):
    return pathlib.Path(out).write_text("saved")""")
if "control" not in sys.argv:
    client.execute("print(mistake())", stop_on_error=False)
    while not os.path.exists("../begun"):
        time.sleep(0.01)
    kernel.interrupt_kernel()
    client.get_shell_msg()
cell("print(save('result'))")
kernel.shutdown_kernel()
kernel, client = start_new_kernel()
cell("import tessel")
kernel.shutdown_kernel()
P
[ "$(cat result)" = saved ]; verdict $? "the result is '$(cat result)'; line by line: saved"
