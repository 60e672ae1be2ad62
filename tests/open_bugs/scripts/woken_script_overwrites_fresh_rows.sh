# A script is paused while it waits for a task, with rows in the buffer of a file opened with "w". A run with --fresh
# finishes. The first wakes, hears of that, and closes its file. Right: the second run's rows.
. "$(dirname "$0")/lib.bash"
cat > job.py <<'P'
import os, sys, time, tessel
here, label = os.getcwd(), sys.stdin.read().strip()
@tessel.task
def measure(n):
    if n == 2:
        open(tessel.untracked(here + "/waiting"), "w").close()
        while not os.access(tessel.untracked(here + "/go"), os.F_OK):
            time.sleep(0.05)
    return n
with open("rows", "w") as rows:
    for n in range(3):
        print(f"{label}{tessel.sync(measure(n))}", file=rows)
P
up --nodes 2 --slots 2; "$T" run job.py <<< old & first=$!; started+=($first); await waiting
kill -STOP $first; touch go; timeout 60 "$T" run --fresh job.py <<< new || broken "the second run failed"
kill -CONT $first; wait $first
[ "$(echo $(cat rows))" = "new0 new1 new2" ]; verdict $? "the rows are" $(cat rows) "(line by line: new0 new1 new2)"
