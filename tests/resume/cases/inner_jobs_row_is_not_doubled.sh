# A job that the script runs adds a row to the script's table, in each run. Right: the resume stops, and its advice works.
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
timeout 120 "$T" run a.py 2>&1 | grep "a second time" || verdict 1 "it did not stop"
sed -i /B/d rows; timeout 120 "$T" run a.py && [ "$(xargs < rows)" = "A B" ]
verdict $? "the rows are $(xargs < rows)"
