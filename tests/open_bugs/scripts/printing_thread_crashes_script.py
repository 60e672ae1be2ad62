#: Hangs, crashes, stopped jobs and slowness
#: On Python 3.11 the script can crash if a thread prints while a `redirect_stdout` around a call ends. Join the thread first.
#: Varies: it is a race between threads.
#: Shows: exit status -\d
"""A thread prints while the loop silences its calls, and the script gets SIGSEGV. It passes without `thread.start()` and `join()`."""

import contextlib
import os
import sys
import threading

from tessel import task


@task
def simulate(member):
    print("chatter")
    return member


def heartbeat():
    while not stop.wait(0.001):
        print("still", "running", flush=True)


stop, real, log, quiet = threading.Event(), sys.stdout, open(os.devnull, "w"), open(os.devnull, "w")
sys.stdout = log
thread = threading.Thread(target=heartbeat)
thread.start()
total = 0
for member in range(300):
    with contextlib.redirect_stdout(quiet):
        total += simulate(member)
stop.set()
thread.join()
sys.stdout = real
print(total)
