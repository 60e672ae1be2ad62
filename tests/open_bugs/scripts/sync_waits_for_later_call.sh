#: Hangs, crashes, stopped jobs and slowness
#: A sync of quick calls can wait for a later call of the same line that runs long in compiled code, and keeps Python's lock.
#: Sync before that call.
#: Varies: the calls must be sent together.
#: Shows: FAULT: the later call gave up
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; mkdir work; cd work
cat > job.py <<P
import ctypes, os, tessel
go = tessel.untracked("$D/go")
@tessel.task
def member(number):
    if number == 200 and not os.path.exists(go):
        ctypes.PyDLL(None).sleep(3)
        return "was let go" if os.path.exists(go) else "gave up"
results = [member(number) for number in range(201)]
tessel.sync(results[:-1])
os.mkdir(go)
print(results[-1])
P
said=$(timeout 200 "$T" run job.py) || broken "the job failed"
[ "$said" = "was let go" ]; verdict $? "the later call $said"
