#: Wrong answers
#: A task's files have the device of its node's data, and for static programs so have its new folders. Do not compare devices in a task.
#: Shows: FAULT: printed False
# The job's folder is in memory, and the nodes' data is not.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
folder=$(mktemp -d /dev/shm/device.XXXXXX) || exit 2
cc -static -xc - -o same <<'C' || broken "no compiler"
#include <sys/stat.h>
int main() { struct stat a, b; mkdir("run", 0777); stat(".", &a); stat("run", &b); return a.st_dev != b.st_dev; }
C
echo "import os, tessel; print(tessel.task(os.system)('$D/same') == 0)" > "$folder/job.py"
got=$(cd "$folder" && timeout 60 "$T" run job.py); status=$?
rm -r "$folder"
[ $status = 0 ] || exit 2
[ "$got" = True ]; verdict $? "printed $got"
