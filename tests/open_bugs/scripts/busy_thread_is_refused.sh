#: Correct scripts that are refused
#: A task leaves a thread that works for over 90 s, until a later line of the script stops it. Join it in the task.
#: Shows: was still running
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; large "two minutes"; mkdir work; cd work
cat > job.py <<P
import os, threading, tessel
stop = tessel.untracked("$D/stop")
def sample():
    while not os.path.exists(stop):
        sum(range(10**6))
@tessel.task
def start():
    threading.Thread(target=sample).start()
tessel.sync(start())
os.mkdir(stop)
P
timeout 250 "$T" run job.py; verdict $? "a script that ends at once, line by line"
