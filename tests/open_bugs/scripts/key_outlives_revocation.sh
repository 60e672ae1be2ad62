#: Security
#: Whoever has a cluster's key can act as its owner. A user who was admitted with `--as-owner` can read the key, and `revoke` does not
#: change it. Run the nodes as root and admit users without that option, or make a new cluster after such a revocation.
#: Shows: FAULT: the copied key still opens
# A task of an account that acts as the owner copies the key. Right: after the revocation, that copy opens nothing.
. "$(dirname "$0")/lib.bash"
cat > job.py <<P
import pathlib, tessel
print(tessel.sync(tessel.task(lambda path: path.read_text())(tessel.untracked(pathlib.Path("$D/cluster/key")))))
P
up --nodes 2 --slots 1; "$T" admit guest --as-owner > /dev/null || broken "tessel admit failed"
mkdir -m 700 copy; cp -r cluster/{cluster.json,addresses} copy
"$T" run --cluster guest.credential job.py > copy/key && "$T" revoke guest || broken "the job or the revocation failed"
! "$T" accounts --cluster copy; verdict $? "the copied key still opens the cluster"
