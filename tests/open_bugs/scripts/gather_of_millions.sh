#: Hangs, crashes, stopped jobs and slowness
#: One task that reads millions of results is very slow.
#: Shows: FAULT
# One task gathers two million results of 1 kB, on four nodes. Nothing is made to fail. Needs 10 GB of disk and
# 12 GB of memory. Control: 100,000 results. A number as the second argument is another count.
# Right: the total. The fault: healthy nodes fall silent and are dropped, again and again, and the task never
# starts. A job that has not ended in time, but has lost no node, counts as not set up; LIMIT gives it more seconds.
. "$(dirname "$0")/lib.bash"
large "12 GB of memory"
count=${2:-2000000}; [ "$2" = control ] && count=100000
cat > job.py <<'P'
import sys, numpy as np, tessel
@tessel.task
def member(i):
    return np.full(130, i)
@tessel.task
def gather(results):
    return sum(int(result[0]) for result in results)
print(tessel.sync(gather([member(i) for i in range(int(sys.argv[1]))])))
P
up --nodes 4 --slots 1
TESSEL_PROGRESS=plain timeout "${LIMIT:-170}" "$T" run job.py $count > out 2> err; status=$?
lost=$(grep -c "lost node" err); grep after err | tail -1
[ $status = 124 ] && [ $lost = 0 ] && broken "the job did not end in time"
want=$((count * (count - 1) / 2))
[ "$status $(cat out)" = "0 $want" ]
verdict $? "$count inputs; exit $status at $SECONDS s; nodes were lost $lost times; total '$(cat out)' (sequential: $want)"
