#: Hangs, crashes, stopped jobs and slowness
#: Each new `memory` or `timeout` in `f.options(...)` takes 10 to 20 kB until the job ends, in the script, the
#: master and each worker, whatever `--window` is. Round the values to a few.
#: Shows: FAULT: the script grew by
# Right: 1,500 done calls leave under 10 MB. Control, as a second argument: `control` has only ten values.
. "$(dirname "$0")/lib.bash"
unset TESSEL_CLUSTER; values=2000; [ "$2" = control ] && values=10
cat > job.py <<P
import re, tessel
@tessel.task
def simulate(member):
    return member
def megabytes_after(members):
    for member in members:
        simulate.options(timeout=1000 + member % $values / 10_000)(member)
    tessel.barrier()
    return int(re.search(r"RssAnon:\s*(\d+)", open("/proc/self/status").read())[1]) // 1024
sizes = [megabytes_after(range(first, first + 100)) for first in range(0, 1600, 100)]
print(sizes[-1] - sizes[0])
P
grown=$(timeout 200 "$T" run --window 1MB job.py) || broken "the run failed"
[ "$grown" -lt 10 ]; verdict $? "the script grew by $grown MB over 1,500 done calls"
