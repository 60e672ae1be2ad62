#: Hangs, crashes, stopped jobs and slowness
#: Calls share the entries of a `functools.cache` that also hold a time, even one that nothing reads. Each call that has made its own
#: copy of an entry runs again. Leave the time out.
#: Shows: FAULT: 3 runs of 2 calls
# Each call waits until both have begun, so they are in different workers.
. "$(dirname "$0")/job.bash"
cat > job.py <<'P'
import functools, os, time, tessel
BEGUN = tessel.untracked(os.path.abspath("../ctl"))
@functools.cache
def spin_up(size):
    return {"value": 2.0 * size, "at": time.time()}
@tessel.task(timeout=200)
def member(k):
    os.makedirs(f"{BEGUN}/{k}", exist_ok=True)
    while len(os.listdir(BEGUN)) < 2:
        time.sleep(0.01)
    return spin_up(1)["value"] + k
print([member(k) for k in range(2)])
P
TESSEL_SLOTS=4 finishes --report ../report job.py > ../out
[ "$(cat ../out)" = "[2.0, 3.0]" ] || broken "it printed $(cat ../out)"
runs=$(figure ../report executed); [ "$runs" = 2 ]; verdict $? "$runs runs of 2 calls"
