# The nodes' disk stops for 8 s, while a task with `timeout=3` writes six bytes to its output. Needs root and a loop device.
# Right: the task finishes or runs again. The fault: the script gets TaskCrashed. Second argument: `control` stops nothing.
[ "$OWN_MOUNTS" ] || { unshare -m true || { echo "NOT SET UP: it needs root"; exit 2; }; OWN_MOUNTS=1 exec unshare -m bash "$0" "$@"; }
. "$(dirname "$0")/lib.bash"
trap '{ mountpoint -q "$D/disk" && fsfreeze -u "$D/disk"; "$T" down; umount -l "$D/disk"; clean_up; } >/dev/null 2>&1' EXIT
cat > job.py <<'P'
import os, time, tessel
@tessel.task(timeout=3)
def member(out: tessel.WriteFile, flags):
    open(f"{flags}/began", "w").close()
    while not os.path.exists(f"{flags}/on"):
        time.sleep(0.02)
    with open(out, "w") as file:
        file.write("result")
    return "converged"
try:
    print(tessel.sync(member("out.txt", tessel.untracked(os.getcwd() + "/tmp"))))
except tessel.TaskCrashed as error:
    print("diverged:", error)
P
mkdir disk; truncate -s 300M image; mkfs.ext4 -q image && mount -o loop image disk || broken "cannot mount"
up --nodes 2 --slots 1; "$T" down > /dev/null
for n in node0 node1; do mv cluster/data/$n disk; mkdir cluster/data/$n; mount --bind disk/$n cluster/data/$n; done; up
timeout 100 "$T" run job.py > out 2> err & run=$!; await tmp/began
[ "$2" = control ] || fsfreeze -f disk || broken "cannot freeze"; touch tmp/on
[ "$2" = control ] || { sleep 8; fsfreeze -u disk; }
wait $run; status=$?; "$T" down > /dev/null; umount cluster/data/node?
[ "$status $(cat out)" = "0 converged" ]; verdict $? "exit $status, '$(cat out)'; line by line: converged"
