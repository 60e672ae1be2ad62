# A task writes 60 MB in one unbuffered write, and works on with it, on a node with 40 MB of disk. The kernel takes what fits and reports no error.
# Right: the task runs again, on the node with room. The fault: a result made from the short file counts, with status 0. Needs root.
# Second argument: `control` writes through a buffered file, which tries again and so meets the error.
[ "$OWN_MOUNTS" ] || { unshare -m true || { echo "NOT SET UP: it needs root"; exit 2; }; OWN_MOUNTS=1 exec unshare -m bash "$0" "$@"; }
. "$(dirname "$0")/lib.bash"
trap '{ "$T" down; umount -l "$D/cluster/data/node1"; clean_up; } >/dev/null 2>&1' EXIT
cat > job.py <<'P'
import os, sys, time, tessel
@tessel.task
def run(out: tessel.WriteFile, buffering):
    time.sleep(0.3)
    with open(out, "wb", buffering=buffering) as file:
        file.write(b"x" * 60_000_000)
    size = os.path.getsize(out)
    open(out, "w").write(str(size))  # A small result, which the node has room to store.
for n in range(6): run(f"out{n}", int(sys.argv[1]))
print(*[open(f"out{n}").read() for n in range(6)])
P
up --nodes 3 --slots 1; "$T" down >/dev/null; mount -t tmpfs -o size=40M disk cluster/data/node1 || broken "cannot mount"; up
timeout 50 "$T" run job.py $([ "$2" = control ] && echo -1 || echo 0) > out 2> err; status=$?; tail -n 1 err
[ $status = 0 ] && [ "$(tr ' ' '\n' < out | sort -u)" = 60000000 ]
verdict $? "exit $status, sizes '$(cat out)' (sequential: all 60000000)"
