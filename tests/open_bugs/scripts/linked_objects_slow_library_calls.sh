# The script hands 20,000 linked objects to a library, one by one, while a result is pending.
# Right: that takes under 10 s of CPU. The fault: each call searches all that its object reaches.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
cat > job.py <<'P'
import queue, time, tessel
class Node:
    def __init__(self, before):
        self.before = before
pending = tessel.task(abs)(-1)
node, line, began = None, queue.SimpleQueue(), time.thread_time()
while line.qsize() < 20_000 and time.thread_time() - began < 10:
    node = Node(node)
    line.put(node)
print(line.qsize())
P
got=$("$T" run job.py) || broken "the run failed"
[ "$got" = 20000 ]; verdict $? "$got of 20000 objects in 10 s of CPU"
