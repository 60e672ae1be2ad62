# A resume must not undo an output in a named cache, and leave the folder that says it is there.
. "$(dirname "$0")/../../open_bugs/scripts/job.bash"; export XDG_CACHE_HOME=$D/ctl
cat > job.py <<P
import os, pathlib, tessel
@tessel.task
def prepare(path: tessel.WriteFile):
    pathlib.Path(path).write_text("7")
folder = pathlib.Path("$D/ctl/forcing")
if not folder.exists():
    folder.mkdir()
    prepare(folder / "rain.txt")
print(sum(int(each.read_text()) for each in folder.glob("*.txt")))
assert not os.path.exists("$D/stop"), "stop here"
P
stopped "$T" run job.py
got=$(run job.py); [ "$got" = 7 ]; verdict $? "the resume gives $got"
