#: Wrong answers
#: A resume replays a Python program though a module that the script writes for it has changed, at equal length. Pass values as
#: arguments.
#: Varies: only a sleep orders it.
#: Shows: FAULT: the resume printed
# The script writes params.py, and runs a Python program that imports it, five times. After a failure the user
# changes DT from 1 to 2. The resume runs the first programs again, and replays the others with DT = 1.
# Control: Python writes no __pycache__.
. "$(dirname "$0")/job.bash"
unset PYTHONDONTWRITEBYTECODE PYTHONPYCACHEPREFIX; [ $CONTROL ] && export PYTHONDONTWRITEBYTECODE=1
echo 'import sys, params; print(params.DT * int(sys.argv[1]))' > step.py
cat > study.py <<'E'
import subprocess, sys, tessel
from pathlib import Path
DT = 1
@tessel.task
def analyse(text):
    return int(text)
Path("params.py").write_text(f"DT = {DT}\n")
for steps in "12345":
    print(tessel.sync(analyse(subprocess.check_output([sys.executable, "step.py", steps]))))
assert DT != 1
E
stops study.py
sleep 2; sed -i 's/^DT = 1/DT = 2/' study.py
got=$(run study.py | xargs)
[ "$got" ] || broken "the resume failed"
[ "$got" = "2 4 6 8 10" ]
verdict $? "the resume printed '$got'; '2 4 6 8 10' is right"
