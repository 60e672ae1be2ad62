# The path of the nodes' data folder has 1,250 characters. Control: an ordinary path. Right: the task runs.
. "$(dirname "$0")/lib.bash"
data=$D/far
[ "$2" = control ] || for _ in $(seq 5); do data+=/$(printf 'd%.0s' $(seq 249)); done
printf 'import tessel\nprint(tessel.task(lambda: 7)())\n' > job.py
up --nodes 2 --slots 1  # Its nodes give way to two whose folders this script chooses.
for i in 0 1; do
  "$T" node --name far$i --slots 1 --host 127.0.0.1 --data-dir "$data/far$i" 2> far$i.log & started+=($!); disown
done
for _ in $(seq 100); do [ "$("$T" status | grep -c far)" -ge 2 ] && break; sleep 0.3; done
timeout 60 "$T" drain node0 node1 > /dev/null || broken "drain failed"
got=$(timeout 30 "$T" run job.py); status=$?
[ "$status $got" = "0 7" ]; verdict $? "exit $status, '$got'; line by line: 7"
