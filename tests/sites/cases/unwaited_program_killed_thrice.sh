# A program that nothing waits for is killed from outside three times. No such attempt stands.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER; mkdir work; cd work
cat > job.py <<'P'
import subprocess, sys, tessel
MODEL = 'echo $$ > "$0/new"; mv "$0/new" "$0/pid"; while [ ! -e "$0/go" ]; do sleep 0.1; done; printf all'
@tessel.task
def member(signs):
    return subprocess.Popen(["sh", "-c", MODEL, signs], stdout=subprocess.PIPE).stdout.read()
print(tessel.sync(member(tessel.untracked(sys.argv[1]))))
P
mkdir "$D/signs"; timeout 200 "$T" run job.py "$D/signs" > ../out & script=$!
for _ in 1 2 3; do await ../signs/pid; model=$(cat ../signs/pid); rm ../signs/pid; kill -9 "$model"; done
touch ../signs/go; wait $script; status=$?
[ "$status $(cat ../out)" = "0 b'all'" ]; verdict $? "exit $status, and the model printed '$(cat ../out)'"
