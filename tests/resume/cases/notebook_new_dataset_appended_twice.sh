# After the first call, a cell adds a record to a netCDF file that it has made. The kernel is killed.
# control: the first kernel is not run.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER
mkdir work; cd work; printf 5 > x
export TESSEL_SLOTS=1 IPYTHONDIR=$D/ipython JPY_SESSION_NAME=$PWD/a.ipynb
kernel() { timeout 240 "$PYTHON" -m IPython --simple-prompt --no-banner > "$D/out" 2>&1 <<P
import glob, os, pathlib, shutil, tessel
@tessel.task
def load(path: tessel.ReadFile): return int(pathlib.Path(path).read_text())

import netCDF4
value = load("x")
d = netCDF4.Dataset("o.nc", "a")
if not d.variables: d.createDimension("t"); d.createVariable("v", "f8", "t")

d["v"][len(d["v"])] = value
pathlib.Path("rows").write_text(str(len(d["v"]))); d.close()
$1
P
}
[ "$2" = control ] || { kernel 'tessel.barrier(); os.kill(os.getpid(), 9)'; [ $? = 137 ] || broken "$(cat "$D/out")"; }
kernel; got=$(cat rows)
[ "$got" = "1" ]; verdict $? "got $got; line by line: 1"
