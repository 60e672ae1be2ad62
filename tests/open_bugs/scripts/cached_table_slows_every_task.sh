# 200 tasks each look up one row of a cached table. `control`: the rows are tuples.
. "$(dirname "$0")/lib.bash"
cat > s.py <<'P'
import functools, sys, time
from tessel import sync, task
PLAIN = sys.argv[1] == "control"

@functools.cache
def stations():
    return tuple((k, 1.0) for k in range(50_000)) if PLAIN else [{0: k, 1: [1.0]} for k in range(50_000)]

@task
def look(k):
    return stations()[k][0]

sync([look(k) for k in range(16)])
began = time.time()
sync([look(k) for k in range(200)])
print(round(time.time() - began, 2))
P
unset TESSEL_CLUSTER
seconds=$("$T" run s.py "${2:-dicts}") || broken "the run failed"
verdict "$(( ${seconds%.*} >= 3 ))" "200 look-ups took $seconds s"
