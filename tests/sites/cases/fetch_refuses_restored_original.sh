# In a resume, `fetch` does not give the original of a file that a task is to write.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
mkdir work signs; cd work; printf old > result
cat > study.py <<P
import os, pathlib, time, tessel
SIGNS = tessel.untracked(pathlib.Path("$D/signs"))
@tessel.task
def model(text):
    while (SIGNS / "hold").exists():
        (SIGNS / "running").touch(); time.sleep(0.05)
    pathlib.Path("result").write_text(text)
model("first"); tessel.barrier()
if os.path.exists(tessel.untracked("$D/stop")): raise RuntimeError("stop here")
P
stopped "$T" run study.py
sed -i s/first/second/ study.py; touch ../signs/hold
timeout 90 "$T" run study.py & await ../signs/running
got=$("$T" fetch study.py result - 2> "$D/err"); status=$?
rm ../signs/hold; wait $! || broken "the run failed"
refused $status "$D/err"; verdict $? "exit $status, it gave '$got'; the task wrote '$(cat result)'"
