#: Hangs, crashes, stopped jobs and slowness
#: Both copies of a result are lost, and its task took a large array long ago: the job stops, and must be
#: resumed.
#: Shows: FAULT: exit 1, result '' \(sequential: 1.0\)
# Both copies of a repeatable task's result are destroyed. It is the first of 40 calls that each took a 20 MB array.
# Right: the value is remade. The fault: the job stops, and asks to be run again.
# Second argument: `control` uses 2 MB arrays.
. "$(dirname "$0")/lib.bash"
cat > job.py <<'P'
import os, sys, time, numpy as np, tessel
@tessel.task
def thin(forcing):
    return forcing[::1000].copy()
@tessel.task
def total(field):
    return float(field.mean())
fields = [thin(np.full(int(sys.argv[1]), i + 1.0)) for i in range(40)]; tessel.barrier()
open("started", "w").close()
while not os.path.exists("go"):
    time.sleep(0.05)
print(tessel.sync(total(fields[0])))
P
up --nodes 2 --slots 1; [ "$2" = control ] && words=250000 || words=2500000
timeout 100 "$T" run job.py $words > out 2> err & script=$!; await started
kill -9 "$(pid node0)" "$(pid node1)"; sleep 0.3; rm -rf cluster/data/node*; up; touch go
wait $script; status=$?; cat err
[ $status = 0 ] && [ "$(cat out)" = 1.0 ]
verdict $? "exit $status, result '$(cat out)' (sequential: 1.0)"
