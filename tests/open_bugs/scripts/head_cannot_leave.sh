#: Hangs, crashes, stopped jobs and slowness
#: A machine that runs one of three heads cannot be taken out of a cluster. Finish the jobs, and make a new cluster.
#: Shows: FAULT: drain ended with 1, and head2 stays
. "$(dirname "$0")/lib.bash"; type "${TESSEL_ETCD:-etcd}" > /dev/null || needs etcd
up --heads 3 --nodes 2 --slots 1
"$T" drain head2; status=$?
! grep -q head2 cluster/cluster.json; verdict $? "drain ended with $status, and head2 stays"
