#: Wrong answers
#: A script that exits with a status such as 99, to be submitted again, repeats its first leg for ever.
#: Shows: FAULT: statuses 99 99 99 ; year 1
# A script advances a restart file by a year, and exits 99 for "submit me again" (Grid Engine, Slurm's
# RequeueExit) until year 3. Right: three runs reach year 3. control: it exits 0 each time.
. "$(dirname "$0")/lib.bash"; up --nodes 2 --slots 1
echo 0 > restart
cat > job.py <<'P'
import sys, tessel
from pathlib import Path
@tessel.task
def step(restart: tessel.ReadWriteFile):
    restart.write_text(str(year := int(restart.read_text()) + 1))
    return year
sys.exit(99 if step(Path("restart")) < 3 and "control" not in sys.argv else 0)
P
for run in 1 2 3; do timeout 20 "$T" run job.py $2 2>> err; statuses+="$? "; done
[ "$(cat restart)" = 3 ]
verdict $? "statuses $statuses; year $(cat restart) (line by line 3)"
