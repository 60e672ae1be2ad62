# An operator kills the program that a task has started, and not its worker. Right: the task runs again.
# The fault: the script gets CalledProcessError. Second argument: `control` kills the worker.
. "$(dirname "$0")/lib.bash"
cat > job.py <<'P'
import os, subprocess, tessel
@tessel.task
def run(marks):
    if not os.path.exists(f"{marks}/pids"):
        subprocess.run(["sh", "-c", 'echo $$ $PPID > "$0/new"; mv "$0/new" "$0/pids"; exec sleep 60', marks], check=True)
    return 7
print(tessel.sync(run(tessel.untracked(os.path.abspath("marks")))))
P
mkdir marks; up --nodes 2 --slots 1
timeout 50 "$T" run job.py > out 2> err & script=$!; await marks/pids; read -r program worker < marks/pids
[ "$2" = control ] && kill $worker || kill $program
wait $script; status=$?; tail -n 1 err
[ $status = 0 ] && [ "$(cat out)" = 7 ]
verdict $? "exit $status, result '$(cat out)' (undisturbed: 7)"
