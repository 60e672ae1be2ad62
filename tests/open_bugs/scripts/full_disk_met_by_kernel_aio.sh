#: Wrong answers
#: A task's program meets a full disk through `libaio`, or is a static one that cannot be traced. If the disk has room again when it ends,
#: and the task goes on, the error becomes its result. Let the task raise if its program fails, and give it `retries`.
#: Shows: FAULT: exit 0, '28'
# The node's disk is too small for the first attempt's work file. control: the program uses `write`.
if [ -z "$HAS_OWN_MOUNTS" ]; then
  unshare --mount true 2> /dev/null || { echo "It needs root."; exit 3; }
  HAS_OWN_MOUNTS=1 exec unshare --mount bash "$0" "$@"
fi
. "$(dirname "$0")/job.bash"
tidy() { "$T" down; umount --lazy "$D/cluster"; }
cat > model.c <<'C'
#include <errno.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <unistd.h>
static char block[1 << 20];
int main(int count, char **words) {
    aio_context_t queue = 0;
    struct io_event done = {0};
    if (syscall(SYS_io_setup, 1, &queue) || count == 1)
        return !queue;
    int file = open("work", O_WRONLY | O_CREAT, 0644);
    for (long at = 0; at < atoi(words[1]) && done.res >= 0; at++) {
        struct iocb job = {.aio_fildes = file, .aio_lio_opcode = IOCB_CMD_PWRITE, .aio_buf = (long)block,
                           .aio_nbytes = sizeof block, .aio_offset = at * sizeof block}, *jobs = &job;
        if (*words[2])
            done.res = write(file, block, sizeof block) < 0 ? -errno : 0;
        else
            syscall(SYS_io_submit, queue, 1, &jobs), syscall(SYS_io_getevents, queue, 1, 1, &done, 0);
    }
    ftruncate(file, 0);
    return done.res < 0 ? -done.res : 0;
}
C
cc -w -include stdlib.h model.c -o model && ./model || needs "a C compiler and the kernel's asynchronous writes"
cat > job.py <<P
import os, subprocess, tessel
@tessel.task
def simulate(tried):
    megabytes = "1" if os.path.exists(tried) else "400"
    os.makedirs(tried, exist_ok=True)
    return subprocess.run(["./model", megabytes, "$CONTROL"]).returncode
print(simulate(tessel.untracked("$D/ctl/tried")))
P
mkdir "$D/cluster" && mount -t tmpfs -o size=200m small "$D/cluster" || needs "tmpfs"
cluster --nodes 2 --slots 1
got=$(run job.py); status=$?
[ "$status $got" = "0 0" ]; verdict $? "exit $status, '$got'; with room: 0"
