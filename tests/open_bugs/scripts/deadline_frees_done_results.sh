#: Lost data
#: A script that leaves a loop early with no exception, as at a deadline, and then calls a task, frees the results that it had
#: not read. Its resume runs those tasks again. Keep the futures in a variable until the script ends.
#: Shows: FAULT: 3 done members ran again
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; mkdir work; cd work
cat > job.py <<'P'
import os, sys, tessel
@tessel.task
def simulate(number):
    print("ran", file=sys.stderr)
    return bytes(100_000)
is_late = not os.path.exists(tessel.untracked("../go"))
for field in [simulate(number) for number in range(4)]:
    tessel.barrier()
    print(len(tessel.sync(field)))
    if is_late:
        break
for number in range(2):
    tessel.sync(tessel.task(abs)(number))
sys.exit(is_late)
P
timeout 100 "$T" run job.py && broken "the first run finished"; touch ../go
timeout 100 "$T" run job.py 2> ../err || broken "the resume failed"
again=$(grep -cx ran ../err); verdict "$again" "$again done members ran again"
