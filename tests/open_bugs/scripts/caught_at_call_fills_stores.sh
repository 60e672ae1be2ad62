#: Hangs, crashes, stopped jobs and slowness
#: The inputs of a failed task that is called inside the `try` stay even on full disks, and stop the job. Call it
#: outside, and sync inside.
#: Shows: FAULT: exit 1, printed ''
# A loop calls each member inside `try`, and catches its error. Right: the failed members' inputs give way when
# the stores run low. The fault: the job stops for full disks. Second argument: `control` calls outside the `try`.
. "$(dirname "$0")/lib.bash"
cat > job.py <<'P'
import os, sys, tessel
@tessel.task
def forcing(number):
    return os.urandom(5 * 10**6)
@tessel.task
def member(data):
    raise FloatingPointError("blew up")
failed = 0
for number in range(12):
    data = forcing(number)
    if sys.argv[1] == "control":
        result = member(data)
    try:
        tessel.sync(result if sys.argv[1] == "control" else member(data))
    except FloatingPointError:
        failed += 1
print(failed)
P
up --nodes 2 --slots 1 --store-size 40MB
timeout 150 "$T" run job.py "$2" > out 2> err; status=$?; tail -n 1 err
[ "$status $(cat out)" = "0 12" ]
verdict $? "exit $status, printed '$(cat out)'; line by line: 12"
