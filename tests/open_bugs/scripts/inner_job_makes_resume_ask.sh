#: Correct scripts that are refused
#: A resume, if the script has run another Tessel job as a program, and that changed files of its own. Add `--undo`.
#: Shows: (?s)FAULT: exit 1.*result changed with no record
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
mkdir w && cd w
echo 'import tessel; print("B", file=open("result", "w"))' > b.py
cat > a.py <<P
import os, subprocess, tessel
subprocess.run(["$T", "run", "b.py"], check=True)
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
stopped "$T" run a.py
timeout 120 "$T" run a.py; status=$?
verdict $status "exit $status"
