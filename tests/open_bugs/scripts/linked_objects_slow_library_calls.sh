#: Hangs, crashes, stopped jobs and slowness
#: Handing thousands of linked objects to a library, one by one, takes quadratic time.
#: Shows: FAULT: the links cost
# The script hands 4,000 linked objects to a library, one by one, while a result is pending.
# Right: that takes under 5 times the CPU of objects with no links. The fault: each call searches all that its object reaches.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
cat > job.py <<'P'
import queue, time, tessel
class Node:
    def __init__(self, before):
        self.before = before
pending = tessel.task(abs)(-1)
def seconds(is_linked):
    node, line, began = None, queue.SimpleQueue(), time.thread_time()
    for _ in range(4000):
        node = Node(node if is_linked else None)
        line.put(node)
    return time.thread_time() - began
plain = seconds(False)
print(int(seconds(True) / plain))
P
got=$("$T" run job.py) || broken "the run failed"
[ "$got" -lt 5 ]; verdict $? "the links cost $got times the CPU"
