#: Wrong answers
#: A library keeps a setting for each thread, as scikit-learn's `config_context` and JAX's
#: `enable_x64` do. A call gets the latest that any thread has made. Set it in the task.
#: Shows: (?s)another stdout.*main thread: 5\b.*line by line.*main thread: 1024
"""With `control`, the other thread leaves its `with` before the main thread's call."""

import sys
import threading

import sklearn

import tessel


@tessel.task
def working_memory():
    return sklearn.get_config()["working_memory"]


def member():
    with sklearn.config_context(working_memory=5):
        print("other thread:", working_memory())
        entered.set()
        may_leave.wait()


entered, may_leave = threading.Event(), threading.Event()
thread = threading.Thread(target=member)
thread.start()
entered.wait()
if "control" in sys.argv:
    may_leave.set()
    thread.join()
print("main thread:", working_memory())
may_leave.set()
thread.join()
