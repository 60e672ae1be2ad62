#: Wrong answers
#: A done task's program, or its `shutil.copy2`, is not run again for the new time of a file that each run writes, or under `--reuse` of one
#: in its `WriteDir`. So a copy keeps the earlier run's time.
#: Shows: FAULT: the copy has another time
# The script writes a file, a task copies it with its time, and the run fails. Right: in the next run both have one time.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
cat > job.py <<'P'
import os, subprocess, tessel
@tessel.task
def archive(source: tessel.ReadFile, copy: tessel.WriteFile):
    subprocess.run(["cp", "-p", source, copy], check=True)
open("namelist", "w").close()
archive("namelist", "copy")
tessel.barrier()
1 / 0
P
timeout 60 "$T" run job.py 2> /dev/null
sed -i '$d' job.py
timeout 60 "$T" run job.py || exit 2
[ ! namelist -nt copy ]; verdict $? "the copy has another time than its source"
