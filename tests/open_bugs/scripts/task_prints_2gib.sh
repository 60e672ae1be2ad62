# One task runs a chatty program, whose standard output comes to 2.2 GB. Control: 0.2 GB.
# Needs 10 GB of memory.
# Right: all of it arrives. The fault: the worker dies after the task has returned, and nothing arrives.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
large "10 GB of memory"
size=2200000000; [ "$2" = control ] && size=200000000
cat > job.py <<'P'
import subprocess, sys, tessel
@tessel.task
def model(size):
    subprocess.run(f"yes 'step converged' | head -c {size}", shell=True, check=True)
tessel.sync(model(int(sys.argv[1])))
P
TESSEL_SLOTS=2 timeout 170 "$T" run job.py $size 2> err | wc -c > out; status=${PIPESTATUS[0]}
[ $status = 124 ] && broken "the job did not end in time"
grep 'ValueError\|TaskCrashed' err
[ "$status $(cat out)" = "0 $size" ]
verdict $? "exit $status; $(cat out) of $size bytes"
