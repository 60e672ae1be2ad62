# Two jobs append a row each to one table while both run. The first stops, and is resumed. control: no second job.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
echo 'import tessel; print("B", file=open("rows", "a"))' > b.py
cat > a.py <<P
import os, subprocess, tessel
print("A", file=open("rows", "a"))
if not os.path.exists(tessel.untracked("go")):
    "$2" or subprocess.run(["$T", "run", "b.py"], check=True)
    raise RuntimeError("stop here")
P
"$T" run a.py 2> err; grep -q "stop here" err || broken "$(cat err)"; touch go; "$T" run a.py 2> err; status=$?
[ "$status $(grep -c A rows)" = "0 1" ]; verdict $? "exit $status, the rows are $(xargs < rows)"
