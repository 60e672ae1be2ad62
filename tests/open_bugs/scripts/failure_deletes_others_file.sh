# Tasks update run/member1, a check fails, and a later task takes all of run/. Meanwhile the user saves
# run/member1/notes from another terminal. Right: the notes are still there after the failed run.
# control: no later task takes run/.
. "$(dirname "$0")/lib.bash"; up --nodes 2 --slots 2
mkdir -p run/member1; echo in > run/member1/input
cat > job.py <<'P'
import os, sys, time, tessel
from pathlib import Path
tessel.untracked("go"), tessel.untracked("called")
@tessel.task
def step(run: tessel.ReadWriteDir, name):
    (run / name).write_text("done")
@tessel.task
def check():
    while not os.path.exists("go"): time.sleep(0.05)
    raise ValueError("the model blew up")
step(Path("run/member1"), "year1")
check()
step(Path("run/member1"), "year2")
if "control" not in sys.argv: step(Path("run"), "summary")
open("called", "w").close()
P
timeout 50 "$T" run job.py $2 2> err & script=$!; started+=($script)
await called; echo "my notes" > run/member1/notes || { touch go; broken "the folder cannot be written"; }; touch go; wait $script
grep -q "blew up" err || broken "$(cat err)"
[ -e run/member1/notes ]
verdict $? "run/member1 has: $(ls run/member1 | xargs); copies of the notes anywhere: $(grep -rl "my notes" . | xargs); notices: $(grep ^tessel: err | cut -c1-150)"
