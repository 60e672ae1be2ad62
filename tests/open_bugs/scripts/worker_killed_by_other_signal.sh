# A busy worker is ended from outside by SIGUSR1, as batch systems send, or by the signal in the second argument.
# Right: its task runs again, as it does after TERM. The fault: the script gets TaskCrashed.
. "$(dirname "$0")/lib.bash"
cat > job.py <<'P'
import os, time, tessel
@tessel.task
def member(flags):
    if not os.path.exists(f"{flags}/worker"):
        with open(f"{flags}/new", "w") as file:
            file.write(str(os.getpid()))
        os.rename(f"{flags}/new", f"{flags}/worker")
        time.sleep(30)
    return "converged"
try:
    print(tessel.sync(member(tessel.untracked(os.getcwd() + "/tmp"))))
except tessel.TaskCrashed as error:
    print("diverged:", error)
P
up --nodes 2 --slots 1; timeout 100 "$T" run job.py > out 2> err & run=$!
await tmp/worker; kill "-${2:-USR1}" "$(cat tmp/worker)"; wait $run; status=$?
[ "$status $(cat out)" = "0 converged" ]; verdict $? "exit $status, '$(cat out)'; line by line: converged"
