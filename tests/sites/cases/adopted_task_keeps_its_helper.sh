# A task ends after the nodes have missed its paused script, and leaves a thread waiting. That thread's row arrives.
. "$(dirname "$0")/../../open_bugs/scripts/job.bash"; cluster --nodes 2 --slots 1
cat > job.py <<P
import os, threading, time, tessel
CTL = tessel.untracked("$D/ctl")
def later():
    while not os.path.exists(f"{CTL}/go"):
        threading.Event().wait(0.5)
    with open("log", "a") as log:
        print("row", file=log)
    os.mkdir(f"{CTL}/written")
@tessel.task
def member():
    os.makedirs(f"{CTL}/begun", exist_ok=True)
    while not os.path.exists(f"{CTL}/end"):
        time.sleep(0.05)
    threading.Thread(target=later, daemon=True).start()
    return os.getpid()
worker = tessel.sync(member())
os.mkdir(f"{CTL}/go")
while os.path.exists(f"/proc/{worker}") and not os.path.exists(f"{CTL}/written"):
    time.sleep(0.05)
P
echo heading > log; behind job.py; await ../ctl/begun
"$PYTHON" - $script "$T" <<'P' || broken "no pause"
import json, os, psutil, subprocess, sys, time
[master] = [one for one in psutil.Process(int(sys.argv[1])).children() if "tessel.master" in one.cmdline()]
master.suspend()
while any(one.status == "ESTABLISHED" for one in master.net_connections()):
    time.sleep(0.2)
os.mkdir("../ctl/end")
while any(node["busy_cores"] for node in json.loads(subprocess.check_output([sys.argv[2], "status", "--json"]))["nodes"]):
    pass
master.resume()
P
wait $script; status=$?
[ "$status $(xargs < log)" = "0 heading row" ]; verdict $? "exit $status, the log has '$(xargs < log)'"
