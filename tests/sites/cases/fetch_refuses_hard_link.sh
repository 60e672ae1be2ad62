# `fetch` does not give the old content of a file that a pending task has updated through another hard link.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=3
mkdir work signs; cd work
cat > study.py <<P
import os, pathlib, time, tessel
SIGNS = tessel.untracked(pathlib.Path("$D/signs"))
@tessel.task
def hold():
    while not (SIGNS / "go").exists():
        time.sleep(0.05)
@tessel.task
def update(path: tessel.ReadWriteFile):
    pathlib.Path(path).write_text("new")
pathlib.Path("one").write_text("old"); os.link("one", "two")
hold()
update("two")
tessel.barrier()
P
timeout 150 "$T" run study.py & script=$!
until [ "$("$T" fetch study.py two - 2> /dev/null)" = new ]; do kill -0 $script || broken "the run ended"; done
got=$("$T" fetch study.py one - 2> "$D/err"); status=$?
touch ../signs/go; wait $script || broken "the run failed"
refused $status "$D/err"; verdict $? "exit $status, it gave '$got'"
