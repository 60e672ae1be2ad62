# A task notes whether an undeclared file is executable. The job stops, the file is made executable, and the job is resumed.
# Right: True.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; echo true > model.sh
cat > job.py <<P
import os, tessel
@tessel.task
def can_run():
    return bool(os.stat("model.sh").st_mode & 0o100)
print(tessel.sync(can_run()))
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
stopped "$T" run job.py; chmod +x model.sh
got=$("$T" run job.py); [ "$got" = True ]; verdict $? "the resume printed $got; line by line: True"
