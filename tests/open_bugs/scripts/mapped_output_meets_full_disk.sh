# A task fills a 60 MB `np.memmap` output, on nodes whose disk has 40 MB. Needs root.
# Right: the job stops, resumably, as it does with `tofile` (second argument: `control`). The fault: the script gets TaskCrashed.
[ "$OWN_MOUNTS" ] || { unshare -m true || { echo "NOT SET UP: it needs root"; exit 2; }; OWN_MOUNTS=1 exec unshare -m bash "$0" "$@"; }
. "$(dirname "$0")/lib.bash"
trap '{ "$T" down; umount -l "$D/disk"; clean_up; } >/dev/null 2>&1' EXIT
cat > job.py <<'P'
import sys, numpy as np, tessel
@tessel.task
def member(out: tessel.WriteFile, is_mapped):
    if is_mapped:
        np.memmap(out, np.uint8, "w+", shape=60_000_000)[:] = 1
    else:
        np.ones(60_000_000, np.uint8).tofile(out)
    return "converged"
try:
    print(tessel.sync(member("field.bin", not sys.argv[1:])))
except tessel.TaskCrashed as error:
    print("diverged:", error)
P
mkdir disk; mount -t tmpfs -o size=40M disk disk || broken "cannot mount"; up --nodes 2 --slots 1 --data "$D/disk"
timeout 150 "$T" run job.py $2 > out 2> err; status=$?
refused $status err; verdict $? "exit $status, '$(cat out)' $(tail -n 1 err | cut -c1-80)"
