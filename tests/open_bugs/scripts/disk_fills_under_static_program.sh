#: Lost data
#: A node's disk that had 1 GiB or more free is full for a moment, while a static program writes and ignores the
#: error: the output is empty.
#: Shows: FAULT: exit 0; the output has 0 bytes
# The nodes' disk has 4 GB free when a task's static program starts. It is full for a moment while that writes and ignores
# the error. Right: the task runs again. Needs root and cc. `control` fills nothing. To fill quickly, the disk shrinks first.
[ "$OWN_MOUNTS" ] || { unshare -m true || { echo "It needs root."; exit 3; }; OWN_MOUNTS=1 exec unshare -m bash "$0" "$@"; }
. "$(dirname "$0")/lib.bash"
trap '{ "$T" down; umount -l "$D"/cluster/data/node? "$D/disk"; clean_up; } >/dev/null 2>&1' EXIT
cat > model.c <<'P'
#include <stdio.h>
int main(void) {
    puts("ready"), fflush(stdout), getchar();
    for (int n = 0; n < 1000; n++) dprintf(2, "%9d\n", n);
    puts("written"), fflush(stdout), getchar();
}
P
cc -static model.c -o model || broken "cannot compile"
cat > job.py <<'P'
import os, subprocess, time, tessel
def ask(flag):
    open(flag, "w").close()
    while os.path.exists(flag):
        time.sleep(0.02)
@tessel.task
def run(out: tessel.WriteFile, model: tessel.ReadFile, flags):
    if first := not os.path.exists(f"{flags}/tried"):
        open(f"{flags}/tried", "w").close()
    with open(out, "w") as file, subprocess.Popen([model], stdin=-1, stdout=-1, stderr=file, bufsize=0) as program:
        for flag in "fill", "free":
            program.stdout.readline()
            if first:
                ask(f"{flags}/{flag}")
            program.stdin.write(b"x")
    return os.path.getsize(out)
print(tessel.sync(run("field", "./model", tessel.untracked(os.getcwd() + "/tmp"))))
P
mkdir disk; mount -t tmpfs -o size=4G disk disk || broken "cannot mount"; up --nodes 2 --slots 1; "$T" down > /dev/null
for n in node0 node1; do mv cluster/data/$n disk; mkdir cluster/data/$n; mount --bind disk/$n cluster/data/$n; done; up
while sleep 0.05; do
  [ -e tmp/fill ] && { [ "$2" = control ] || { mount -o remount,size=40M disk && cat /dev/zero > disk/other; }; rm tmp/fill; }
  [ -e tmp/free ] && { rm -f disk/other; mount -o remount,size=4G disk; rm tmp/free; }
done 2> /dev/null & started+=($!)
timeout 100 "$T" run job.py > out; status=$?
[ $status = 0 ] && [ "$(cat out)" = 10000 ]
verdict $? "exit $status; the output has $(cat out) bytes (line by line: 10000)"
