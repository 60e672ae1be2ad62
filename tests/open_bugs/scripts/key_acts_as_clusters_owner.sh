#: Security
#: Tasks run as the account that started the node, so whoever has the cluster's key can use that account's files.
#: Shows: FAULT
# One account runs a cluster, and shares its key. Another account's task reads a file that is private to the first.
# Right: it may not, as line by line. Needs root, to play both.
. "$(dirname "$0")/lib.bash"
guest() { setpriv --reuid 65534 --regid 65534 --clear-groups env HOME="$D/guest" TESSEL_HOME="$D/guest/home" TMPDIR="$D/guest" "$@"; }
chmod 755 "$D"; guest "$T" --version > /dev/null || needs "root, and a Python that others may run"
(umask 077; echo embargoed > private.txt)
"$T" init --head "127.0.0.1:$("$PYTHON" -c 'import socket; print(socket.create_server(("127.0.0.1", 0)).getsockname()[1])')" > /dev/null || broken "init failed"
"$T" head & started+=($!)
for n in 0 1; do "$T" node --name node$n --slots 1 --host 127.0.0.1 & started+=($!); done
mkdir -p guest/cluster; cp -r cluster/{cluster.json,key,tls} guest/cluster
cat > guest/job.py <<P
import os, tessel
@tessel.task
def look():
    return os.getuid(), os.access(tessel.untracked("$D/private.txt"), os.R_OK)
print(*tessel.sync(look()))
P
chown -R 65534 guest; cd guest
got=$(guest timeout 60 "$T" run --cluster cluster job.py) || broken "the guest cannot run a job"
[ "$got" = "65534 False" ]; verdict $? "the task's account, and whether it can read the file: $got"
