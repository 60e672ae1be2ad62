# A cell finds the newest restart file before the first call, and the next runs three years on from it. The kernel is killed,
# and the next runs all cells. Right: the last restart is that of year 3. control: the first kernel is not run.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER
mkdir work; cd work; echo 0 > restart0
export TESSEL_SLOTS=1 IPYTHONDIR=$D/ipython JPY_SESSION_NAME=$PWD/a.ipynb
kernel() { timeout 240 "$PYTHON" -m IPython --simple-prompt --no-banner > "$D/out" 2>&1 <<P
import glob, os, pathlib, tessel
@tessel.task
def step(old: tessel.ReadFile, new: tessel.WriteFile): pathlib.Path(new).write_text(str(int(open(old).read()) + 1))

start = int(max(glob.glob("restart*")).removeprefix("restart"))
for year in range(start, start + 3): step(f"restart{year}", f"restart{year + 1}")

tessel.barrier()
$1
P
}
[ "$2" = control ] || { kernel 'os.kill(os.getpid(), 9)'; [ $? = 137 ] || broken "$(cat "$D/out")"; }
kernel; got=$(ls restart* | tail -1)
[ "$got" = restart3 ]; verdict $? "got $got; line by line: restart3"
