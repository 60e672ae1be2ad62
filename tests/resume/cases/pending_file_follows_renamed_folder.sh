# The user renames a subfolder while a task is to update a file in it, and the run is killed. Right: the file is back in it.
# control: the folder is renamed after the run's end.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; up --nodes 2 --slots 1
mkdir -p work/run; cd work; printf 100 > run/state
cat > job.py <<P
import pathlib, time, tessel
@tessel.task
def step(state: tessel.ReadWriteFile):
    time.sleep(600)
step("run/state")
pathlib.Path(tessel.untracked("$D/called")).touch()
P
"$T" run job.py & script=$!
await "$D/called"
[ "$2" = control ] || mv run renamed
kill -9 $script; wait $script
"$T" discard job.py  # It returns once the run's files are settled.
[ "$2" != control ] || mv run renamed
[ -L renamed/state ] && got="a dead link" || got=$(cat renamed/state)
[ "$got" = 100 ]; verdict $? "the renamed folder has $got; saved: $(find "$D/home" "$D/work" -name state -type f)"
