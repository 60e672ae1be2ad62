#: Hangs, crashes, stopped jobs and slowness
#: A large cached table of lists or dicts slows every task that uses it.
#: Shows: FAULT: 200 look-ups took
# 200 tasks each look up one row of a cached table. Right: under 5 times the workers' CPU that rows of tuples take.
. "$(dirname "$0")/lib.bash"
cat > s.py <<'P'
import functools, os, sys, time
from tessel import sync, task
PLAIN = sys.argv[1] == "control"

@functools.cache
def stations():
    return tuple((k, 1.0) for k in range(50_000)) if PLAIN else [{0: k, 1: [1.0]} for k in range(50_000)]

@task
def look(k):
    return stations()[k][0], os.getpid(), time.process_time()

sync([look(k) for k in range(16)])
clocks = {}
for _, worker, seconds in sync([look(k) for k in range(200)]):
    clocks.setdefault(worker, []).append(seconds)
print(1 + int(1000 * sum(max(each) - min(each) for each in clocks.values())))
P
unset TESSEL_CLUSTER
dicts=$("$T" run s.py dicts) && tuples=$("$T" run s.py control) || broken "the run failed"
verdict "$((dicts > 5 * tuples))" "200 look-ups took $dicts ms of CPU, and $tuples with tuples"
