# A job that the script runs adds a row to the script's table, in each run. Right: the resume asks, and the row is there once.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
mkdir w && cd w
echo 'import tessel; print("B", file=open("rows", "a"))' > b.py
cat > a.py <<P
import os, subprocess, tessel
print("A", file=open("rows", "a"))
subprocess.run(["$T", "run", "b.py"], check=True)
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
stopped "$T" run a.py
timeout 120 "$T" run a.py 2>&1 | grep "a second time" && [ "$(xargs < rows)" = B ]
verdict $? "the rows are $(xargs < rows)"
