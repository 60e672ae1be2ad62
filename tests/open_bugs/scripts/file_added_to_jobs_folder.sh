#: Correct scripts that are refused
#: A resume, if you have added a file to a folder that the job made and filled, and the job had not looked for it.
#: That is spared only if the script made the folder with `exist_ok=True`, and never tested for it, listed it or declared it. Add `--keep` and that file.
#: Shows: (?s)FAULT: exit 1.*data/notes to a folder that the stopped job made
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir w && cd w
cat > s.py <<P
import os, tessel
@tessel.task
def step(i):
    return i
os.system("mkdir -p data")
print(tessel.sync(step(1)), file=open("data/output", "w"))
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
stopped "$T" run s.py
echo 3 > data/notes
timeout 120 "$T" run s.py; status=$?
verdict $status "exit $status"
