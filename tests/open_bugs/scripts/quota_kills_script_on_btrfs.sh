#: Hangs, crashes, stopped jobs and slowness
#: If the job's folder is on btrfs and reaches its quota, the script can die of SIGBUS with no message. Make room, and resume.
#: Varies: the undo log must be the first to need a block.
#: Shows: FAULT: status 135
command -v mkfs.btrfs > /dev/null && [ "$(id -u)" = 0 ] || { echo "It needs root and btrfs-progs."; exit 3; }
[ "$INSIDE" ] || INSIDE=1 exec unshare --mount bash "$0" "$@"
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
truncate -s 500M image; mkfs.btrfs -q image > /dev/null; mkdir disk; mount -o loop image disk && btrfs quota enable disk || broken btrfs
cat > s.py <<P
import os, tessel
@tessel.task
def step(state: tessel.ReadWriteFile, i):
    with open(state, "a") as file:
        file.write(f"{i}\n")
for i in range(150):
    step(f"state{i}.txt", i)
    with open(f"copy{i}.txt", "w") as file:
        file.write(open(f"state{i}.txt").read())
    if i == 20:
        open(tessel.untracked("$D/begun"), "w").close()
P
btrfs -q subvolume create disk/job; mv s.py disk/job; cd disk/job; for i in $(seq 0 149); do echo 0 > state$i.txt; done
timeout 60 "$T" run s.py & await "$D/begun"
btrfs qgroup limit 16K .; wait $!; status=$?
cd "$D"; umount -l disk; [ $status != 135 ]; verdict $? "status $status"
