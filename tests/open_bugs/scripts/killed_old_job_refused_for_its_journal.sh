#: Correct scripts that are refused
#: A job of 0.2.0 that was killed with a pending `ReadWriteDir` is refused after an upgrade. Use `--keep`.
#: Varies: only a sleep orders it.
#: Shows: FAULT: status 1: expected 103, got 100
# A job of 0.2.0 is killed while tasks are to update a file and a folder. That release puts them back and deletes its journal.
# The new one must resume the job. Control: the first run is of the new release. 0.2.0 is $TESSEL_020 if set.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=2
old=$TESSEL_020
mkdir job; cd job; echo 100 > restart; mkdir run; echo 1 > run/a
cat > leg.py <<'PY'
import os, time
from tessel import ReadWriteDir, ReadWriteFile, sync, task

@task
def year(restart: ReadWriteFile):
    value = int(open(restart).read())
    with open(restart, "w") as file:
        file.write(f"{value + 1}\n")

@task
def other(p: ReadWriteDir):
    open(f"{p}/a", "a").write("1")
    return 1

for _ in range(3):
    year("restart")
sync(other("run"))
if not os.path.exists("../go"):
    time.sleep(2)
    os.kill(os.getpid(), 9)
PY
(timeout 60 "$old" run leg.py; true) 2> /dev/null; sleep 3; touch ../go
timeout 60 "$T" run --old-results redo leg.py; status=$?
[ "$status $(cat restart)" = "0 103" ]
verdict $? "status $status: expected 103, got $(cat restart)"
