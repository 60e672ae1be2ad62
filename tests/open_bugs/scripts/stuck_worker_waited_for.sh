# A worker freezes in the middle of a short task, on a node that still answers. Right: another node runs the task.
# The fault: the job waits.
. "$(dirname "$0")/lib.bash"
cat > job.py <<'P'
import os, signal, tessel
@tessel.task
def run(marks):
    if not os.path.exists(f"{marks}/frozen"):
        open(f"{marks}/frozen", "w").close()
        os.kill(os.getpid(), signal.SIGSTOP)  # As on a hung mount.
    return 7
print(tessel.sync(run(tessel.untracked(os.path.abspath("marks")))))
P
mkdir marks; up --nodes 3 --slots 1
"$T" run job.py > out & started+=($!); await marks/frozen
for _ in $(seq 40); do [ -s out ] || sleep 1; done
[ "$(cat out)" = 7 ]; verdict $? "after 40 s, the result is '$(cat out)'"
