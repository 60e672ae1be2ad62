# A task's program needs 1 s of CPU, under timeout=4. Other processes keep its core busy. Right: the task ends.
. "$(dirname "$0")/lib.bash"
unset TESSEL_CLUSTER; core=$("$PYTHON" -c 'import os; print(min(os.sched_getaffinity(0)))')
cat > job.py <<P
import subprocess, sys, tessel
@tessel.task(timeout=4)
def run():
    model = "import time\nwhile time.process_time() < 1: pass"
    subprocess.run(["taskset", "-c", "$core", sys.executable, "-c", model], check=True)
    return 7
print(tessel.sync(run()))
P
for _ in $(seq 8); do timeout 60 taskset -c $core sh -c 'while [ -e job.py ]; do :; done' & done
got=$(timeout 60 "$T" run job.py); status=$?; rm job.py
[ "$status $got" = "0 7" ]; verdict $? "exit $status, '$got'"
