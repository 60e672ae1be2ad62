#: Correct scripts that are refused
#: A call with `gpus` or `nodes` leaves a thread or program of yours waiting. That ends with the call, so that others get the
#: devices. Wait for it in the task.
#: Shows: left saver running, which was lost with its worker
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; mkdir work signs; cd work
cat > job.py <<P
import os, threading, time, tessel
signs = tessel.untracked("$D/signs")
def save():
    while not os.listdir(signs):
        threading.Event().wait(1)
    os.mkdir(f"{signs}/saved")
@tessel.task(gpus=1)
def train():
    threading.Thread(target=save, name="saver", daemon=True).start()
    return os.getpid()
worker = tessel.sync(train())
os.mkdir(f"{signs}/go")
while os.path.exists(f"/proc/{worker}") and "saved" not in os.listdir(signs):
    time.sleep(0.02)
P
CUDA_VISIBLE_DEVICES=0,1 timeout 200 "$T" run job.py
[ -e ../signs/saved ]; verdict $? "the helper's work: $(ls ../signs | xargs)"
