#: Proven limits
#: Outputs' times can be only microseconds apart, as if tasks took no time. Lustre keeps whole seconds, so there they are equal after the run,
#: in copies that the script's programs make, and for a task's program if they are undeclared. On any disk, older files' change times can be equal after the run,
#: if a tick of the clock for each file would take over 2% of its time. Number the files.
#: Shows: FAULT: outputs have equal times
# On a disk that keeps whole seconds, twelve tasks take over a second each. Line by line, their outputs have twelve times.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
cc -shared -fPIC -w "$HERE/../../sites/odd_disk.c" -o disk.so -ldl || broken "no compiler"
cat > job.py <<'P'
import os, time, tessel
@tessel.task
def write(path: tessel.WriteFile):
    time.sleep(1.1)
    open(path, "w").close()
paths = [tessel.scratch() for _ in range(12)]
for path in paths:
    write(path)
tessel.barrier()
tessel.sync(paths)
print(len({os.stat(path)[8] for path in paths}))
P
got=$(DISK_TICK_NS=1000000000 DISK_KEEPS_NS=1000000000 LD_PRELOAD=$D/disk.so TESSEL_SLOTS=4 timeout 120 "$T" run job.py) || exit 2
[ "$got" = 12 ]; verdict $? "outputs have equal times: $got of 12 differ"
