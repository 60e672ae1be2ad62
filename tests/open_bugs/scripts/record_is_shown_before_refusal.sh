#: Wrong answers
#: The script logs to standard output while a task that changes that logger's level or filters is pending. The record is shown,
#: though Python would drop it, and only then does the run stop. Set loggers up in the script.
#: Shows: FAULT: it printed ERROR:model:drift
. "$(dirname "$0")/job.bash"
cat > job.py <<'P'
import logging, os, sys, time, tessel
logging.basicConfig(stream=sys.stdout)
GO = tessel.untracked(os.path.abspath("../ctl/go"))
@tessel.task
def run(member):
    while not os.path.exists(GO):
        time.sleep(0.01)
    logging.getLogger("model").setLevel("CRITICAL")
    return member + 1
run(0)
logging.getLogger("model").error("drift")
os.mkdir(GO)
P
run job.py > ../out
[ ! -s ../out ]; verdict $? "it printed $(cat ../out)"
