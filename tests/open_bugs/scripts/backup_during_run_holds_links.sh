#: Correct scripts that are refused
#: A run in a backup that was made while a task updated a file: the backup has a dangling link in that file's
#: place.
#: Shows: FAULT: exit 1, state.txt is a dangling link
# The folder is backed up while a task updates a file, and restored after the job. control: the backup is made before the run.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
mkdir work; cd work; echo 100 > state.txt
cat > s.py <<P
import os, pathlib, time, tessel
go = tessel.untracked("$D/go")
@tessel.task
def step(state: tessel.ReadWriteFile):
    while not os.path.exists(go):
        time.sleep(0.05)
    pathlib.Path(state).write_text(str(int(pathlib.Path(state).read_text()) + 1))
step("state.txt")
open(tessel.untracked("$D/called"), "w").close()
P
[ "$2" = control ] && cp -a . ../backup
"$T" run s.py 2> ../err & await "$D/called"
[ "$2" = control ] || cp -a . ../backup
touch "$D/go"; wait $! || broken "$(cat ../err)"
cd "$D"; rm -r work; mv backup work; cd work
"$T" run s.py 2> ../err; status=$?; tail -1 ../err; got=$(cat state.txt)
[ "$status $got" = "0 101" ]; verdict $? "exit $status, state.txt is ${got:-a dangling link}; line by line: 101"
