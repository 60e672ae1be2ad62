#: Hangs, crashes, stopped jobs and slowness
#: A script that Tessel refuses waits for the work in its thread or process pools, as after any error. So it hangs if that
#: work waits for a later line. Press Ctrl-C, or end the work in a `finally`.
#: Shows: FAULT: the run waits for the pool
. "$(dirname "$0")/job.bash"
cat > job.py <<'P'
import sys, threading, tessel
from concurrent.futures import ThreadPoolExecutor, thread
is_over = threading.Event()
def watch():
    while not is_over.wait(0.01):
        if thread._shutdown:  # The lines below will never run.
            return print("joined", file=sys.stderr)
pool = ThreadPoolExecutor()
pool.submit(watch)
print(sum(tessel.task(lambda: (n for n in range(4)))()))
is_over.set(), pool.shutdown()
P
run job.py 2> ../err
verdict "$(grep -cx joined ../err)" "the run waits for the pool"
