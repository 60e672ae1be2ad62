#: Hangs, crashes, stopped jobs and slowness
#: A task never ends if a thread that it left keeps a core busy. Stop the thread in the task.
#: Shows: FAULT: exit 124
# A task starts a thread that samples without a pause, and the script's next line tells it to stop. The task never ends.
# Right: the run ends, by a refusal if need be. Control: the thread ends by itself after 3 s.
. "$(dirname "$0")/job.bash"
large "two minutes"
cat > study.py <<'P'
import os, sys, threading, time, tessel
STOP = tessel.untracked(os.path.abspath("../ctl/stop"))
def sample(seconds):
    until = time.monotonic() + seconds
    while not os.path.exists(STOP) and time.monotonic() < until:
        sum(range(10**6))
@tessel.task
def start(seconds):
    threading.Thread(target=sample, args=[seconds]).start()
tessel.sync(start(3 if sys.argv[1:] else 170))
open(STOP, "w").close()
print("ended")
P
timeout 120 "$T" run study.py $CONTROL > ../out 2> ../err; status=$?; touch ../ctl/stop; sleep 3; cat ../err
[ "$status $(cat ../out)" = "0 ended" ] || refused $status ../err
verdict $? "exit $status after $SECONDS s; line by line it ends at once"
