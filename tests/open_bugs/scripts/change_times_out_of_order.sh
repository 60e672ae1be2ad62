#: Wrong answers
#: Outputs' change times are not in program order after the run, or for a task that does not declare them. A task sees a pending
#: output's modification time in place of its change time. Use `getmtime`.
#: Shows: FAULT: change times are out of order
# The script writes its own file before the output of an earlier call reaches the disk.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
cat > job.py <<'P'
import time, tessel
@tessel.task
def write(path: tessel.WriteFile):
    time.sleep(2)
    open(path, "w").close()
write("first")
time.sleep(0.05)
open("second", "w").close()
P
timeout 120 "$T" run job.py || exit 2
[ "$(ls -tc first second | head -1)" = second ]; verdict $? "change times are out of order"
