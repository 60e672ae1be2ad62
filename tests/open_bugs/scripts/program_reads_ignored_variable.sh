#: Proven limits
#: A resume keeps a result that depends on a changed variable of [the login or allocation](jobs.md#the-environment-on-a-resume),
#: if that is no setting, as a job's number is not, or if a shell, an interpreter or a static program read it by a name
#: that it computes, or takes from an installed package. The resume names the variable. Pass its value to the task.
#: Shows: FAULT: printed warm
# See journal/limits/ignored-variables.md.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir work; cd work
echo 'env | sed -n "s/^job_name=//Ip"' > model.sh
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
