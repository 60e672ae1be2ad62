#: Lost data
#: A resume skips a task that left a thread or a server running, so later calls find none. It also undoes the rows that this added to a log
#: between calls. Wait for it in the task, start it in the script, or use `--fresh`.
#: Shows: FAULT: the log has 'heading'
. "$(dirname "$0")/job.bash"; mkfifo "$D/ctl/gate" "$D/ctl/done"
cat > job.py <<P
import os, threading, tessel
tessel.untracked("$D/ctl")
def later(gate, done):
    open(gate).close()
    with open("log", "a") as log:
        log.write(" row")
    open(done, "w").close()
@tessel.task
def member(*gates):
    threading.Thread(target=later, args=gates, daemon=True).start()
with open("log", "w") as log:
    log.write("heading")
tessel.sync(member("$D/ctl/gate", "$D/ctl/done"))
if os.path.exists("$D/stop"):
    open("$D/ctl/gate", "w").close(), open("$D/ctl/done").close()
    raise RuntimeError("stop here")
P
stopped "$T" run job.py; finishes job.py
[ "$(cat log)" = "heading row" ]; verdict $? "the log has '$(cat log)'"
