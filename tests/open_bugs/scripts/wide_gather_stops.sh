# One task gathers 80,000 results of 1 kB. A node names a file for each input in one message to its
# worker, so the size of that is the number of inputs times the length of the data folder's path. To take
# a minute, that path has 3,500 characters here; an ordinary one needs about 2 million inputs.
# Control: an ordinary path. Right: the total. The fault: the job stops, and blames the workers.
. "$(dirname "$0")/lib.bash"
large "three minutes"
data=$D/far count=80000 limit=170
[ "$2" = control ] || for _ in $(seq 14); do data+=/$(printf 'd%.0s' $(seq 249)); done
cat > job.py <<'P'
import sys, numpy as np, tessel
@tessel.task
def member(i):
    return np.full(130, i)
@tessel.task
def gather(results):
    return sum(int(result[0]) for result in results)
print(tessel.sync(gather([member(i) for i in range(int(sys.argv[1]))])))
P
up --nodes 2 --slots 1  # Its nodes give way to four whose folders this script chooses.
for i in 0 1 2 3; do
  "$T" node --name far$i --slots 1 --host 127.0.0.1 --data-dir "$data/far$i" 2> far$i.log & started+=($!); disown
done
for _ in $(seq 100); do [ "$("$T" status | grep -c far)" -ge 4 ] && break; sleep 0.3; done
timeout 60 "$T" drain node0 node1 > /dev/null || broken "drain failed"
nodes=${started[*]}
dead() { for one in $nodes; do grep -qs '^State:.[^Z]' /proc/$one/status || echo; done | wc -l; }
TESSEL_PROGRESS=plain timeout $limit "$T" run job.py $count > out 2> err & script=$!
# Once a node has logged the fault, the job gets a minute more.
while kill -0 $script 2>/dev/null && ! grep -q "over the limit" far*.log; do sleep 0.5; done
for _ in $(seq 120); do kill -0 $script 2>/dev/null || break; sleep 0.5; done
echo "at $SECONDS s:"; "$T" status | grep far
kill $script 2>/dev/null; wait $script; status=$?
grep -h -m1 "over the limit" far*.log err | cut -c1-160; tail -1 err | cut -c1-300
want=$((count * (count - 1) / 2))
[ "$status $(cat out) $(dead)" = "0 $want 0" ]
verdict $? "$count inputs; $(dead) of 4 nodes died; exit $status; total '$(cat out)' (sequential: $want)"
