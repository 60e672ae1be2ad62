# A script advances a restart file by a year, and exits 99 for "submit me again" (Grid Engine, Slurm's
# RequeueExit) until year 3. Right: the second run stops and names --keep, and two runs with that reach year 3.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; up --nodes 2 --slots 1
echo 0 > restart
cat > job.py <<'P'
import sys, tessel
from pathlib import Path
@tessel.task
def step(restart: tessel.ReadWriteFile):
    restart.write_text(str(year := int(restart.read_text()) + 1))
    return year
sys.exit(99 if step(Path("restart")) < 3 else 0)
P
for flag in "" "" --keep --keep; do timeout 60 "$T" run $flag job.py 2>> err; statuses+="$? "; done
[ "$statuses$(cat restart)" = "99 1 99 0 3" ] && grep -q -- --keep err
verdict $? "statuses $statuses; year $(cat restart) (line by line 3)"
