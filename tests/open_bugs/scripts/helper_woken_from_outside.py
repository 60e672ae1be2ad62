#: Correct scripts that are refused
#: A timer or something outside wakes a helper that a task left waiting. It writes a file during a later call
#: that has to run again, or wants a global that only its own task has. Wait for it in the task.
#: Shows: saver running, which wanted the global `Path`
"""A worker has only the globals that its latest task uses."""

import os
import threading
import time
from pathlib import Path

from tessel import barrier, sync, task, untracked


def save(gate):
    Path(gate).read_text()
    Path("notes").write_text("late")


@task
def start(gate):
    threading.Thread(target=save, args=[gate], name="saver", daemon=True).start()


@task(timeout=60)  # It gets a unit of its own.
def member(mark):
    for each in threading.enumerate():
        if each.name == "saver":
            os.mkdir(mark)
            each.join()
    time.sleep(1)
    return os.path.exists("input")


def wake():
    while not os.path.exists("mark"):
        time.sleep(0.01)
    Path("gate").write_text("")


os.mkfifo(untracked("gate"))
sync(start("gate"))
mark = untracked("mark")
threading.Thread(target=wake, daemon=True).start()
for _ in range(4):
    member(mark)
os.mkdir("input")
barrier()
os.remove("gate")
print(os.path.exists("notes"))
