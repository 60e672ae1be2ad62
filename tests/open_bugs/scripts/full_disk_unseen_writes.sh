# The nodes' disk is full for a moment, while a task's program writes its output by dprintf, through freopen, or by a mapping.
# Right: each task runs again, as one that uses fopen does. Needs root and cc. Second argument: `control` fills nothing.
[ "$OWN_MOUNTS" ] || { unshare -m true || { echo "NOT SET UP: it needs root"; exit 2; }; OWN_MOUNTS=1 exec unshare -m bash "$0" "$@"; }
. "$(dirname "$0")/lib.bash"
trap '{ "$T" down; umount -l "$D"/cluster/data/node? "$D/disk"; clean_up; } >/dev/null 2>&1' EXIT
cat > model.c <<'P'
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int count, char **words) {
    int file = open(words[2], O_RDWR | O_CREAT, 0644);
    if (!strcmp(words[1], "dprintf"))
        for (int n = 0; n < 1000; n++) dprintf(file, "%9d\n", n);
    if (!strcmp(words[1], "freopen") && freopen(words[2], "w", stdout)) {
        for (int n = 0; n < 1000; n++) printf("%9d\n", n);
        return !freopen("/dev/null", "w", stdout);
    }
    if (!strcmp(words[1], "mmap") && !ftruncate(file, 10000))
        memset(mmap(0, 10000, PROT_WRITE, MAP_SHARED, file, 0), 'x', 10000);
}
P
cc model.c -o model || broken "cannot compile"
cat > job.py <<'P'
import os, subprocess, time, tessel
def ask(flag):
    open(flag, "w").close()
    while os.path.exists(flag):
        time.sleep(0.02)
@tessel.task
def run(way, out: tessel.WriteFile, flags):
    if first := not os.path.exists(f"{flags}/{way}"):
        open(f"{flags}/{way}", "w").close()
        ask(f"{flags}/fill")
    status = subprocess.run(["./model", way, out]).returncode
    if first:
        ask(f"{flags}/free")
    return status, os.path.getsize(out)
for way in "dprintf", "freopen", "mmap":
    print(way, *tessel.sync(run(way, way, tessel.untracked(os.getcwd() + "/tmp"))))
P
mkdir disk; mount -t tmpfs -o size=40M disk disk || broken "cannot mount"; up --nodes 2 --slots 1; "$T" down > /dev/null
for n in node0 node1; do mv cluster/data/$n disk; mkdir cluster/data/$n; mount --bind disk/$n cluster/data/$n; done; up
while sleep 0.05; do
  [ -e tmp/fill ] && { [ "$2" = control ] || cat /dev/zero > disk/other; rm tmp/fill; }
  [ -e tmp/free ] && rm -f disk/other tmp/free
done 2> /dev/null & started+=($!)
timeout 100 "$T" run job.py > out; status=$?
[ $status = 0 ] && [ "$(grep -c ' 0 10000$' out)" = 3 ]
verdict $? "exit $status; status and size:" $(cat out) "(line by line: 0 10000 each)"
