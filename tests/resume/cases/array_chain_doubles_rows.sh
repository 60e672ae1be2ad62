# sbatch --array=1-9%1 chains restarts of a script that names a file after its slot and appends rows. Slot 2 adds them again.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"
unset TESSEL_CLUSTER
mkdir w && cd w && cat > s.py <<P
import os, tessel
slot = os.environ.get("SLURM_ARRAY_TASK_ID")
@tessel.task
def step(i):
    return i
for i in range(6):
    with open("rows", "a") as file:
        print(tessel.sync(step(i)), file=file)
    if i == 2 and os.path.exists("$D/stop"):
        raise RuntimeError("stop here")
open(f"ended.{slot}", "w").close()
P
SLURM_ARRAY_TASK_ID=1 stopped "$T" run --job spinup s.py
SLURM_ARRAY_TASK_ID=2 timeout 100 "$T" run --job spinup s.py 2> "$D/err"; status=$?
[ "$(xargs < rows)" = "0 1 2 3 4 5" ] || refused $status "$D/err"; verdict $? "exit $status, rows:" $(cat rows)
