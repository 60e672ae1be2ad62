# Sourced, in place of lib.bash, by the scripts that need several machines.
# The script starts again in namespaces of its own, so it has only loopback, and nothing outlives it.
if [ $$ != 1 ]; then
  type mpirun ip > /dev/null && unshare -nmupf --mount-proc true || { echo "It needs root, namespaces and Open MPI."; exit 3; }
  exec unshare -nmupf --mount-proc --kill-child bash "$0" "$@"
fi
. "$(dirname "$0")/lib.bash"
printf '127.0.0.1 localhost login\n127.0.1.2 a\n127.0.1.3 b\n127.0.1.4 c\n' > hosts
ip link set lo up && hostname login && mount --bind hosts /etc/hosts && mount -t tmpfs none /dev/shm || broken "no machines"
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_oob_tcp_if_include=lo
# soon SECONDS COMMAND: wait until the command succeeds.
soon() { local end=$((SECONDS + $1)); until eval "$2" > /dev/null 2>&1; do [ $SECONDS -lt $end ] || return 1; sleep 0.1; done; }
# machines NAME...: a cluster with a node on each. A machine has its own /dev/shm, and has $D/disk-NAME as its $D/tmp.
# With NETWORKS, the folder of network namespaces, it has the one of its name.
machines() {
  "$T" head 2> "$D/head.log" &
  soon 60 "grep listening '$D/head.log'" || broken "no head"
  for name; do
    mkdir -p "$D/disk-$name"
    ${NETWORKS:+nsenter --net=$NETWORKS/$name} unshare -um sh -c 'mount -t tmpfs none /dev/shm && mount --bind "$0/disk-$1" "$0/tmp" && hostname $1 && shift && exec "$@"' \
      "$D" "$name" "$T" node --slots 1 --data-dir "$D/tmp/data" 2> "$D/$name.log" &
  done
  soon 60 "'$T' status | grep '$# nodes: $# up'" || broken "no nodes"
}
# processes_of NAME: all that run on that machine.
processes_of() { local ns=$(readlink "/proc/$(pid "$1")/ns/uts"); find /proc/[0-9]*/ns/uts -lname "uts:?${ns:5:-1}?" 2> /dev/null | cut -d/ -f3; }
