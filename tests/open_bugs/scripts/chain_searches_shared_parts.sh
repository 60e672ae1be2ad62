#: Hangs, crashes, stopped jobs and slowness
#: A chain of calls that write an unsynced result searches all of it at each link, if it holds parts of an argument. That is
#: slow with thousands of parts. Sync it first.
#: Varies: it compares two times.
#: Shows: FAULT: .* times as long
. "$(dirname "$0")/job.bash"
large "a quiet machine for half a minute"
cat > job.py <<'P'
import copy, time, tessel
@tessel.task
def begin(parts, duplicate):
    return {"parts": duplicate(parts), "steps": 0}
@tessel.task
def step(state: tessel.ReadWrite[dict]):
    state["steps"] += 1
def seconds(state):
    tessel.barrier()
    began = time.monotonic()
    for _ in range(600):
        step(state)
    tessel.barrier()
    return time.monotonic() - began
parts = [[number] for number in range(5000)]
apart = seconds(begin(parts, copy.deepcopy))
print(int(seconds(begin(parts, list)) / apart))
P
finishes job.py > ../out
[ "$(cat ../out)" -lt 2 ]; verdict $? "shared parts take $(cat ../out) times as long"
