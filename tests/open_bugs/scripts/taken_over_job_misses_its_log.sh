#: Correct scripts that are refused
#: A killed job's own command, after another has taken it over with `--job` and finished. It says that the undo log is missing.
#: Shows: FAULT: exit 1, .*is missing or out of reach
. "$(dirname "$0")/lib.bash"
unset TESSEL_CLUSTER
mkdir work && cd work || broken "no folder"
cat > study.py <<P
import os, sys, time, tessel
from pathlib import Path
@tessel.task
def model(member, out: tessel.WriteFile):
    while os.path.exists(tessel.untracked("$D/slow")):
        time.sleep(0.05)
    Path(out).write_text(member)
model(sys.argv[1], f"out_{sys.argv[1]}")
is_new = not os.path.exists("members.csv")
with open("members.csv", "a") as table:
    table.write("member\n" * is_new + sys.argv[1] + "\n")
if os.environ.get("TESSEL_STOP"):
    os.kill(os.getpid(), 9)
P
touch "$D/slow"
for member in a b; do
  TESSEL_STOP=1 timeout 60 "$T" run study.py $member; [ $? = 137 ] || broken "it was not killed"
done
rm "$D/slow"
[ "$CONTROL" ] || timeout 60 "$T" run --job 'study.py a' study.py b || broken "it was not taken over"
timeout 60 "$T" run study.py a 2> "$D/err"; status=$?
verdict $status "exit $status, $(tr '\n' ' ' < "$D/err")"
