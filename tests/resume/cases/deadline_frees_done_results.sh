# A script leaves a loop at a deadline, and then calls a task. Its resume still finds the results that it had not read.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER; mkdir work; cd work
cat > job.py <<'P'
import os, sys, tessel
@tessel.task
def simulate(number):
    print("ran", file=sys.stderr)
    return bytes(100_000)
is_late = not os.path.exists(tessel.untracked("../go"))
def start(number):
    field = simulate(number)
    if sys.argv[1] == "passed":
        tessel.sync(tessel.task(len)(field))
    return field
for field in [start(number) for number in range(4)]:
    tessel.barrier()
    print(len(tessel.sync(field)))
    if is_late:
        break
for number in range(2):
    tessel.sync(tessel.task(abs)(number))
sys.exit(is_late)
P
timeout 100 "$T" run job.py "$2" && broken "the first run finished"; touch ../go
timeout 100 "$T" run job.py "$2" 2> ../err || broken "the resume failed"
again=$(grep -cx ran ../err); verdict "$again" "$again done members ran again"
