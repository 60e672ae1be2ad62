# After the first call, a cell saves a result by a plain to_zarr. The kernel is killed.
# control: the first kernel is not run.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER
mkdir work; cd work; printf 5 > x
export TESSEL_SLOTS=1 IPYTHONDIR=$D/ipython JPY_SESSION_NAME=$PWD/a.ipynb
kernel() { timeout 240 "$PYTHON" -m IPython --simple-prompt --no-banner > "$D/out" 2>&1 <<P
import glob, os, pathlib, shutil, tessel
@tessel.task
def load(path: tessel.ReadFile): return int(pathlib.Path(path).read_text())

import xarray
value = load("x")
xarray.Dataset({"v": value}).to_zarr("o.zarr")
$1
P
}
[ "$2" = control ] || { kernel 'tessel.barrier(); os.kill(os.getpid(), 9)'; [ $? = 137 ] || broken "$(cat "$D/out")"; }
kernel; got=$(grep -c "Cannot create" "$D/out")
[ "$got" = "0" ]; verdict $? "got $got; line by line: 0"
