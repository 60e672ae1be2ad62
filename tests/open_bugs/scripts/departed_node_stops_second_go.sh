#: Correct scripts that are refused
#: A run with a call that cannot run apart does not start again by itself once a node that ran its tasks has left, even by `drain` or
#: as an idle allocation of `--slurm`. It blames a server, a pipe or a cache. Add `--undo`.
#: Shows: FAULT: exit 1, '9'
# control: no node leaves.
. "$(dirname "$0")/job.bash"; cluster --nodes 2 --slots 1
cat > job.py <<P
import os, signal, tessel
@tessel.task
def square(x):
    return x * x
@tessel.task
def count(n):
    return (i for i in range(n))
print(square(3), flush=True)
os.kill(os.getpid(), signal.SIGSTOP)
print(*count(3))
P
behind job.py > ../out
until grep -q stopped /proc/$script/status; do kill -0 $script || broken "the run ended"; sleep 0.05; done
up --nodes 4; [ "$CONTROL" ] || "$T" drain node0 node1 || broken "no drain"
while kill -CONT $script 2> /dev/null; do sleep 0.1; done; wait $script; status=$?
got=$(xargs < ../out); [ "$status $got" = "0 9 0 1 2" ]; verdict $? "exit $status, '$got'"
