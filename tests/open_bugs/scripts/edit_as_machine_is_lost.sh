#: Wrong answers
#: Someone else changes one of a job's files just after the job has changed any, and its machine is lost before the next
#: check: about a second later, or more in a job with very many files. The resume undoes that change unasked,
#: saves the file, and says that it could not tell.
#: Shows: FAULT: exit 0, table is 1
# See journal/a-lost-machine.md. The script's own unobserved write stands for the other's, so that it falls in the lease.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir w; cd w
cat > s.py <<P
import os, time, tessel
from tessel import undo
from tessel.paths import transaction
from tessel.undo import survivors
is_first = not os.path.exists(tessel.untracked("$D/lost"))
while is_first and survivors.kill(f"{transaction.current.run.log_folder}/watch"):
    pass
open("table", "w").write("1")
if is_first:
    with undo.paused():
        open("table", "w").write("2")
open(tessel.untracked("$D/written"), "w").close()
time.sleep(600 * is_first)
P
"$T" run s.py & await "$D/written"
"$PYTHON" - $! <<'P' || broken "the run was not lost"
import os, sys
from tessel.undo import finding
index = finding.find(finding.Job(os.getcwd(), "s.py")); run = index.standing()
os.kill(int(sys.argv[1]), 9)
run.entry.cache = "another machine's"; index.save()
P
wait; touch "$D/lost"; "$T" run s.py 2> "$D/err"; status=$?
refused $status "$D/err" || grep -q "count as that run's" "$D/err" || broken "it was silent: $(cat "$D/err")"
[ "$(cat table)" = 2 ]; verdict $? "exit $status, table is $(cat table)"
