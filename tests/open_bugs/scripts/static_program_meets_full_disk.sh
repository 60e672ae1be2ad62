# A statically linked model meets a full node disk, removes its half-written output, and exits with 1. Needs root and cc.
# Right: the task runs again, on the node with room. The fault: the script gets CalledProcessError.
# Second argument: `control` links the model dynamically.
[ "$OWN_MOUNTS" ] || { unshare -m true || { echo "NOT SET UP: it needs root"; exit 2; }; OWN_MOUNTS=1 exec unshare -m bash "$0" "$@"; }
. "$(dirname "$0")/lib.bash"
trap '{ "$T" down; umount -l "$D/cluster/data/node1"; clean_up; } >/dev/null 2>&1' EXIT
cat > model.c <<'P'
#include <fcntl.h>
#include <unistd.h>
static char block[1 << 20];
int main(int count, char **words) {
    int file = open(words[1], O_WRONLY | O_CREAT, 0644);
    for (int n = 0; n < 60; n++)
        if (write(file, block, sizeof block) < 0) { unlink(words[1]); return 1; }
    return ftruncate(file, 1000);
}
P
cc $([ "$2" = control ] || echo -static) model.c -o model || broken "cannot compile"
cat > job.py <<'P'
import os, subprocess, time, tessel
@tessel.task
def run(out: tessel.WriteFile):
    time.sleep(0.3)
    subprocess.run(["./model", out], check=True)
    return os.path.getsize(out)
print(sum(tessel.sync([run(f"out{n}") for n in range(4)])))
P
up --nodes 2 --slots 1; "$T" down >/dev/null; mount -t tmpfs -o size=40M disk cluster/data/node1 || broken "cannot mount"; up
timeout 100 "$T" run job.py > out 2> err; status=$?; tail -n 1 err
[ $status = 0 ] && [ "$(cat out)" = 4000 ]
verdict $? "exit $status, result '$(cat out)' (sequential: 4000)"
