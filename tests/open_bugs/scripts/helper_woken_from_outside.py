#: Wrong answers
#: Something outside wakes a helper that a task left waiting, and it writes a file during a later call. The
#: file is lost if that call has to run again. So is a timer's write to a file that the call writes too.
#: Pass the path to `tessel.untracked`.
#: Shows: another stdout: exit status 0
"""It looks like a pool's thread, which writes only what the running call asks for."""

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
