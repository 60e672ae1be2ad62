#: Wrong answers
#: After an edit, a stopped run's file returns beside the new run's if their names differ, as by a time or by chance,
#: and the new run neither lists nor declares their folder. That can double a data set, as two runs under Python would.
#: The run names the file.
#: Shows: (?s)FAULT: 2 parts.*is back in place
# See journal/edits-between-runs.md for the script that does the same, and wants both files.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir w && cd w
cat > s.py <<P
import os, pathlib, tessel
pathlib.Path(f"part-{os.getpid()}").write_text("factor 1")
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
stopped "$T" run s.py; sed -i 's/factor 1/factor 2/' s.py
timeout 60 "$T" run s.py || broken "the resume failed"
set -- part-*; [ $# = 1 ]; verdict $? "$# parts"
