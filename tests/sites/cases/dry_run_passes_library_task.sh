# A dry run ends, though the script waits for a done task that has used a library.
. "$(dirname "$0")/../../open_bugs/scripts/job.bash"
cat > job.py <<P
import sys, tessel
from scipy import linalg
@tessel.task
def length(member):
    return float(linalg.norm([member, 1]))
lengths = [length(member) for member in range(3)]
tessel.barrier()
sys.exit(1)
P
stops job.py
timeout -k 5 120 "$T" run --dry-run job.py | grep "3 to skip, 0 to run"; verdict $? "the forecast"
