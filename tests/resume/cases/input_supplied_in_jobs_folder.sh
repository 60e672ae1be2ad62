# The script makes a folder, and stops for want of an input there. The user supplies it.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER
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
