#: Hangs, crashes, stopped jobs and slowness
#: Each call sets the format of the script's log file to what it was, or adds the same filter to a logger that it then uses. The run
#: starts again, with all calls in the script. Do that only in the script.
#: Shows: FAULT: the run started again
. "$(dirname "$0")/job.bash"
cat > job.py <<'P'
import logging, tessel
logging.basicConfig(filename="log", format="%(message)s")
@tessel.task
def run(member):
    logging.root.handlers[0].setFormatter(logging.Formatter("%(message)s"))
    logging.error("member %d", member)
    return member + 1
print([run(member) for member in range(2)])
P
finishes job.py > ../out 2> ../err
! grep -q "starts again" ../err; verdict $? "the run started again"
