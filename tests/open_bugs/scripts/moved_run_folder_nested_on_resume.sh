# The script makes a run folder, a task fills it, and the script moves it to its final name. control: the run does not stop.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
cat > s.py <<P
import os, shutil, tessel
from pathlib import Path
@tessel.task
def run(folder, member):
    Path(folder, "out").write_text(str(member))
for member in range(3):
    os.mkdir("work")
    tessel.sync(run("work", member))
    shutil.move("work", f"result{member}")
    assert member != 1 or os.path.exists(tessel.untracked("$D/go")), "stop here"
P
[ "$2" = control ] || { "$T" run s.py 2> err; grep -q "stop here" err || broken "$(cat err)"; }; touch go; "$T" run s.py; status=$?
found=$(find result* -type f | sort | xargs)
[ "$status $found" = "0 result0/out result1/out result2/out" ]; verdict $? "exit $status, files: $found"
