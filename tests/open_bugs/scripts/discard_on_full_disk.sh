# The head and the nodes share a disk, as on one machine by default. It fills, and the cluster is restarted. Needs root.
# Right: `tessel discard` frees the stopped job's data. Second argument: `control` fills nothing.
[ "$OWN_MOUNTS" ] || { unshare -m true || { echo "NOT SET UP: it needs root"; exit 2; }; OWN_MOUNTS=1 exec unshare -m bash "$0" "$@"; }
. "$(dirname "$0")/lib.bash"
trap '{ "$T" down; umount -l "$D/disk"; clean_up; } >/dev/null 2>&1' EXIT
cat > job.py <<'P'
import os, tessel
@tessel.task
def member(i):
    return os.urandom(2_000_000)
print([len(tessel.sync(member(i))) for i in range(4)])
raise RuntimeError("stop here")
P
mkdir disk; mount -t tmpfs -o size=60M disk disk || broken "cannot mount"; up --nodes 2 --slots 1 --data "$D/disk"
stopped "$T" run job.py; "$T" down > /dev/null; [ "$2" = control ] || cat /dev/zero > disk/other 2> /dev/null; up
timeout 60 "$T" discard job.py 2> err; status=$?
verdict $status "discard exits with $status. $(tail -n 1 err)"
