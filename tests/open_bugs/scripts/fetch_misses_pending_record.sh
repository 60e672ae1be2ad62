#: Wrong answers
#: `tessel fetch` of the script's `logging` file lacks the records of finished tasks that await their turn. Wait for that.
#: Shows: FAULT: the log has 'script'
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=3
mkdir work signs; cd work
cat > study.py <<P
import logging, os, pathlib, time, tessel
SIGNS = tessel.untracked(pathlib.Path("$D/signs"))
@tessel.task
def hold():
    while not (SIGNS / "go").exists():
        time.sleep(0.05)
@tessel.task
def update(path: tessel.ReadWriteFile):
    logging.warning("task")
    pathlib.Path(path).write_text("new")
logging.basicConfig(filename="run.log", format="%(message)s")
logging.warning("script")
pathlib.Path("two").write_text("old")
hold()
update("two")
tessel.barrier()
P
timeout 150 "$T" run study.py & script=$!
until [ "$("$T" fetch study.py two - 2> /dev/null)" = new ]; do kill -0 $script || broken "the run ended"; done
log=$("$T" fetch study.py run.log - | xargs)
touch ../signs/go; wait $script || broken "the run failed"
[ "$log" != script ]; verdict $? "the log has '$log'"
