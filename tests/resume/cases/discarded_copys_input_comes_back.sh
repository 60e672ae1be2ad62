# A job's machine is lost while a task updates an input. Its folder is moved, as to another disk, and it is discarded.
# The next run there finds the input.
. "$(dirname "$0")/../../open_bugs/scripts/job.bash"; unshare -pf --mount-proc true || needs "root and namespaces"
chmod +t "$D"; mkdir old; cd old; printf 100 > state.txt
cat > job.py <<P
import os, time, tessel
@tessel.task
def step(state: tessel.ReadWriteFile):
    if not os.path.exists("$D/ctl/at"):
        open("$D/ctl/at", "w").close(); time.sleep(600)
tessel.untracked("$D/ctl"); step("state.txt")
P
timeout 100 unshare -pf --kill-child --mount-proc bash -c "'$T' run job.py & until [ -e '$D/ctl/at' ]; do sleep 0.1; done" || broken "no task"
cd ..; cp -a old new; rm -r old; cd new  # What mv does between file systems.
"$T" discard --all || broken "no discard"
finishes job.py
[ -f state.txt ]; verdict $? "state.txt is $(cat state.txt 2> /dev/null || echo a dangling link)"
