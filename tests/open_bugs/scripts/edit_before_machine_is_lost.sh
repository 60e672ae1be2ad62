#: Wrong answers
#: Someone else changes one of a running job's files, and the job's machine is lost, however much later. The resume
#: undoes that change without asking, and saves the file. It says that it could not tell. Stop a job before you edit.
#: Shows: FAULT: exit 0, table is 1
# The job writes a file, and another process replaces its text. The machine is lost after the watcher's next beat, and
# the resume is on another. Right: it asks, as it does if only the script is killed.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir w; cd w
cat > s.py <<P
import os, time, tessel
open("table", "w").write("1")
open(tessel.untracked("$D/written"), "w").close()
time.sleep(600 * (not os.path.exists(tessel.untracked("$D/lost"))))
P
"$T" run s.py & await "$D/written"; printf 2 > table
"$PYTHON" - $! <<'P' || broken "the run was not lost"
import os, sys, time
from tessel.undo import finding, survivors
index = finding.find(finding.Job(os.getcwd(), "s.py")); run = index.standing()
while not os.path.exists(beat := f"{run.folder}/beat") or os.stat(beat).st_mtime_ns <= os.stat("table").st_ctime_ns:
    time.sleep(0.05)
while survivors.kill(f"{run.folder}/watch"):
    pass
os.kill(int(sys.argv[1]), 9)
run.entry.cache = "another machine's"; index.save()
P
wait; touch "$D/lost"; "$T" run s.py 2> "$D/err"; status=$?
refused $status "$D/err" || grep -q "count as that run's" "$D/err" || broken "it was silent: $(cat "$D/err")"
[ "$(cat table)" = 2 ]; verdict $? "exit $status, table is $(cat table)"
