#: Correct scripts that are refused
#: A resume, if you have added a file to a folder that the job made. Add `--keep` and that file.
#: Shows: (?s)FAULT: exit 1.*data/input to a folder that the stopped job made
# The script makes a folder, and stops for want of an input there. The user supplies it. 0.3.2 went on.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir w && cd w
cat > s.py <<P
import os, tessel
@tessel.task
def step(i):
    return i
os.makedirs("data", exist_ok=True)
print(tessel.sync(step(1)))
if not os.path.exists("data/input"):
    raise RuntimeError("stop here")
P
stopped "$T" run s.py
echo 3 > data/input
timeout 120 "$T" run s.py; status=$?
verdict $status "exit $status"
