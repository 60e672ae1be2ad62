#: Wrong answers
#: The script renames a folder in which an output is pending, or moves such an output to another folder. Files that had another owner or
#: group than a new one would get there lose that. Sync the path first.
#: Shows: FAULT: the file's group is 0
. "$(dirname "$0")/lib.bash"; [ "$(id -u) $(id -g)" = "0 0" ] || needs root
unset TESSEL_CLUSTER; mkdir -p work/run; cd work; touch run/shared; chgrp 61601 run/shared
cat > job.py <<P
import os, time, tessel
gate = tessel.untracked("$D/gate")
@tessel.task
def model(output: tessel.WriteFile):
    for _ in range(1000):  # A rename that waits is right too.
        time.sleep(0.01 * (not os.path.exists(gate)))
    open(output, "w").close()
model("run/output")
os.rename("run", "done")
open(gate, "w").close()
P
"$T" run job.py || broken "the job failed"
group=$(stat -c %g done/shared); [ "$group" = 61601 ]; verdict $? "the file's group is $group"
