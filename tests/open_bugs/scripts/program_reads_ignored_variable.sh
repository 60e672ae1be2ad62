#: Wrong answers
#: A resume keeps a program's result though the program read a variable that [describes the login or allocation](jobs.md#the-environment-on-a-resume),
#: and that has changed. Read it from `os.environ` in your code.
#: Shows: FAULT: printed warm
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir work; cd work
echo 'echo "$JOB_NAME"' > model.sh
cat > job.py <<P
import os, subprocess, tessel
@tessel.task
def member():
    return subprocess.check_output(["sh", "model.sh"], text=True)
print(member(), end="")
tessel.barrier()
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
stopped env JOB_NAME=warm "$T" run --job one job.py
got=$(JOB_NAME=cold timeout 60 "$T" run --job one job.py) || broken "the resume failed"
[ "$got" = cold ]; verdict $? "printed $got"
