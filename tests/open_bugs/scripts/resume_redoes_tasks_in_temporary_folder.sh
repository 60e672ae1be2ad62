#: Wrong answers
#: Calls have paths in the script's `tempfile.TemporaryDirectory()`. An unedited resume runs them all again, with all that depends
#: on them, so those that are not repeatable give other results than were printed. Use `tessel.scratch`, or `--reuse`.
#: Shows: FAULT: exit 0, 0 of 6 done tasks were skipped, and 0 of 3
# Right: the resume skips all tasks, and prints the same. Control, as a second argument: `control` adds --reuse.
. "$(dirname "$0")/lib.bash"
unset TESSEL_CLUSTER; [ "$2" = control ] && how=--reuse
cat > job.py <<P
import os, pathlib, tempfile, tessel
@tessel.task
def simulate(member, out: tessel.WriteFile):
    pathlib.Path(out).write_text(os.urandom(8).hex())
@tessel.task
def analyse(path: tessel.ReadFile):
    return pathlib.Path(path).read_text()
with tempfile.TemporaryDirectory() as folder:
    for member in range(3):
        simulate(member, f"{folder}/{member}.txt")
        print(analyse(f"{folder}/{member}.txt"))
assert not os.path.exists(tessel.untracked("$D/stop")), "stop here"
P
stopped "$T" run $how job.py > first
timeout 60 "$T" run $how --report report job.py > second; status=$?
cmp -s first second
verdict $? "exit $status, $(figure report skipped) of 6 done tasks were skipped, and $(grep -cFf first second) of 3 printed results came back"
