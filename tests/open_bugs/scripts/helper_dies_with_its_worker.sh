#: Lost data
#: A thread or program that a task left waiting dies with its worker. What a timer or something outside would have woken it to write
#: is lost, and so is what it wrote in about its last 50 ms. The run names the task's line. Wait for it in the task.
#: Shows: FAULT: the helper's file is missing
# The worker is killed before the timer is due.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
cat > job.py <<'P'
import os, sys, threading, time, tessel
def save():
    threading.Event().wait(8)
    if sys.argv[1] == "wrong":
        print("late", file=open("notes", "a"), flush=True)
@tessel.task
def start():
    threading.Thread(target=save, daemon=True).start()
    return os.getpid()
if (worker := tessel.sync(start())) != os.getpid():
    os.kill(worker, 9)
time.sleep(9)
P
TESSEL_SLOTS=2 timeout 120 "$T" run job.py wrong || exit 2
[ -e notes ]; verdict $? "the helper's file is missing"
