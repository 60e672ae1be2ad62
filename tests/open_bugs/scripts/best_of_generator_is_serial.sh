#: Hangs, crashes, stopped jobs and slowness
#: `min` or `max` of a generator of calls runs them one at a time, with no notice, if its `key` names a global and the task has a
#: `WriteFile`. Use a list.
#: Shows: overlaps: 0
. "$(dirname "$0")/lib.bash"
unset TESSEL_CLUSTER; export TESSEL_SLOTS=4
cat > s.py <<P
import time, numpy as np, tessel
observed = np.arange(5.0)
@tessel.task
def run(p, out: tessel.WriteFile):
    began = time.time(); time.sleep(1)
    with open(out, "w") as file: print(began, time.time(), file=file)
    return observed * p
def rmse(x): return np.sqrt(((x - observed) ** 2).mean())
min(${CONTROL:+list}(run(p, f"{p}.txt") for p in range(4)), key=rmse)
times = sorted(tuple(np.loadtxt(f"{p}.txt")) for p in range(4))
print(sum(a[1] > b[0] for a, b in zip(times, times[1:])))
P
n=$(timeout 200 "$T" run s.py) || broken "the run failed"
[ "$n" -gt 0 ]; verdict $? "overlaps: $n"
