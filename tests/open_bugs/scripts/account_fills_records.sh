#: Security
#: One admitted account can hold up everyone's jobs by filling the heads' records, a node's memory, or a disk with no quota.
#: Discard its job with `--any-user`, and give accounts the system's own limits.
#: Shows: waiting for the cluster's records
. "$(dirname "$0")/lib.bash"; type "${TESSEL_ETCD:-etcd}" > /dev/null || needs etcd; large "a minute"
up --heads 3 --nodes 2 --slots 1; "$T" admit guest --as-owner; "$T" down
sed -i 's/"etcd_quota": [0-9]*/"etcd_quota": 4000000/' cluster/cluster.json; up
mkdir work; cd work
cat > job.py <<P
import os, sys, tessel
draw = tessel.task(os.urandom)
tessel.sync([draw(8) for _ in range(int(sys.argv[1]))])
P
# held LOG COMMAND...: whether it has to wait for the records.
held() {
  timeout 120 "${@:2}" 2> "$1" & local script=$!
  until grep "waiting for the cluster's records" "$1"; do kill -0 $script || return 1; sleep 0.2; done
  kill $script
}
[ "$CONTROL" ] || held ../guest.log "$T" run --cluster ../guest.credential job.py 500000 > /dev/null || broken "$(cat ../guest.log)"
! held ../owner.log "$T" run job.py 1; verdict $? "the owner's job of one call"
