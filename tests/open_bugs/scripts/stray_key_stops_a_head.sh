# The operator tries the heads' own etcd with `etcdctl put test 1`, and later runs `down` and `up`.
# Right: all heads serve, as the records are whole. The fault: `up` fails, and says that they are corrupt.
. "$(dirname "$0")/lib.bash"
command -v etcdctl > /dev/null || broken "no etcdctl"
up --heads 3 --nodes 2 --slots 1
options=$("$PYTHON" -c 'import json; from tessel.wire.tls import AUTHORITY, CERTIFICATE, KEY
port = json.load(open("cluster/cluster.json"))["heads"][0]["etcd_client_port"]
print(f"--endpoints=https://127.0.0.1:{port} --cacert=cluster/tls/{AUTHORITY} --cert=cluster/tls/{CERTIFICATE} --key=cluster/tls/{KEY}")')
ETCDCTL_API=3 etcdctl $options put test 1 || broken "etcdctl failed"
sleep 3; "$T" down > /dev/null; timeout 30 "$T" up; status=$?
corrupt=$("$T" status | grep -c corrupt)
[ "$status $corrupt" = "0 0" ]; verdict $? "up: exit $status; $corrupt heads call their records corrupt"
