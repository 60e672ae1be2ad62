#: Hangs, crashes, stopped jobs and slowness
#: A large cached table slows the tasks that use it, most of all if its rows are lists or dicts.
#: Shows: FAULT: 200 look-ups took
# 200 tasks each look up one row of a cached table. Right: under 5 times the workers' CPU that a small table takes.
. "$(dirname "$0")/lib.bash"
cat > s.py <<'P'
import functools, os, sys, time
from tessel import sync, task
PLAIN = sys.argv[1] == "control"

@functools.cache
def stations():
    return [{0: k, 1: [1.0]} for k in range(200 if PLAIN else 50_000)]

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
dicts=$("$T" run s.py dicts) && small=$("$T" run s.py control) || broken "the run failed"
verdict "$((dicts > 5 * small))" "200 look-ups took $dicts ms of CPU, and $small with a small table"
