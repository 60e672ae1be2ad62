#: Hangs, crashes, stopped jobs and slowness
#: One node of a call with `nodes` loses its links to the other nodes, and still reaches the script. The call hangs with
#: no notice, though enough other nodes could run it. Stop that node.
#: Shows: still running 25 s after the cut
. "$(dirname "$0")/machines.bash"
declare -A address=([a]=10.9.0.2 [b]=10.9.0.3 [c]=10.9.0.4); NETWORKS=/run/netns; unset OMPI_MCA_oob_tcp_if_include
printf '127.0.0.1 localhost\n10.9.0.1 login\n10.9.0.2 a\n10.9.0.3 b\n10.9.0.4 c\n' > hosts
mount -t tmpfs none /run && ip link add switch up type bridge && ip addr add 10.9.0.1/24 dev switch || needs "a bridge"
for name in a b c; do
  ip netns add $name && ip link add to-$name up master switch type veth peer name eth0 netns $name || needs "veth devices"
  ip -n $name addr add "${address[$name]}/24" dev eth0; ip -n $name link set eth0 up; ip -n $name link set lo up
done
drop() { ip -n "$1" neigh replace "$2" lladdr 02:00:00:00:00:01 dev eth0 || broken "no cut"; }
"$T" init --head login:7700 > /dev/null; machines a b c
mkdir study signs && cd study && cat > s.py <<P
import subprocess, tessel
tessel.untracked("$D/signs")
RANK = "cd $D/signs; hostname > draft\$\$; mv draft\$\$ rank\$OMPI_COMM_WORLD_RANK; until [ -e go ]; do sleep 0.1; done"
@tessel.task(nodes=2)
def model():
    return subprocess.call([*tessel.mpirun(2), "sh", "-c", RANK])
print(model())
P
timeout 100 "$T" run s.py & script=$!
await "$D/signs/rank0"; await "$D/signs/rank1"; far=$(cat "$D/signs/rank1")
for name in a b c; do [ $name = "$far" ] || { drop "$far" "${address[$name]}"; drop $name "${address[$far]}"; }; done
[ "$2" = control ] && drop "$far" 10.9.0.1
touch "$D/signs/go"
soon 25 "! kill -0 $script" || verdict 1 "the call is still running 25 s after the cut"
wait $script
verdict $? "the run ended with $?"
