# A cell converts a file in place before the first call. The kernel is killed.
# control: the first kernel is not run.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER
mkdir work; cd work; printf 300 > tas
export TESSEL_SLOTS=1 IPYTHONDIR=$D/ipython JPY_SESSION_NAME=$PWD/a.ipynb
kernel() { timeout 240 "$PYTHON" -m IPython --simple-prompt --no-banner > "$D/out" 2>&1 <<P
import glob, os, pathlib, shutil, tessel
@tessel.task
def load(path: tessel.ReadFile): return int(pathlib.Path(path).read_text())

tas = pathlib.Path("tas")
tas.write_text(str(int(tas.read_text()) - 273))
mean = load(tas)
pathlib.Path("mean").write_text(str(mean))
$1
P
}
[ "$2" = control ] || { kernel 'tessel.barrier(); os.kill(os.getpid(), 9)'; [ $? = 137 ] || broken "$(cat "$D/out")"; }
kernel; got=$(cat mean)
[ "$got" = "27" ]; verdict $? "got $got; line by line: 27"
