#: Wrong answers
#: A task's program is killed from outside three times running, and nothing waits for it, or the task has a static program, a terminal or a limit on CPU time.
#: The third attempt's outcome stands, since those can send such signals too. Let the task raise if its program fails, and do not catch that.
#: Shows: FAULT: exit 0, and the model's status was '-9'
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; mkdir work; cd work
cat > job.py <<'P'
import subprocess, sys, tessel
MODEL = 'echo $$ > "$0/new"; mv "$0/new" "$0/pid"; while [ ! -e "$0/go" ]; do sleep 0.1; done'
@tessel.task
def member(signs):
    return subprocess.run(["prlimit", "--cpu=600", "sh", "-c", MODEL, signs]).returncode
print(tessel.sync(member(tessel.untracked(sys.argv[1]))))
P
mkdir "$D/signs"; timeout 200 "$T" run job.py "$D/signs" > ../out & script=$!
for _ in 1 2 3; do await ../signs/pid; model=$(cat ../signs/pid); rm ../signs/pid; kill -9 "$model"; done
touch ../signs/go; wait $script; status=$?
[ "$status $(cat ../out)" = "0 0" ]; verdict $? "exit $status, and the model's status was '$(cat ../out)'"
