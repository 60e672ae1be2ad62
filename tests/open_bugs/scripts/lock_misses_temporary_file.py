#: Lost data
#: A lock file does not make tasks take turns at a file in `/tmp`, so updates to it can be lost. Pass that file
#: to `tessel.untracked`.
#: Shows: another stdout: exit status 0
"""Tasks take turns at a file in the temporary folder, by a lock on a file in the script's."""

import fcntl
import tempfile
import time
from pathlib import Path

import tessel


def total():
    return Path(tempfile.gettempdir(), "total.txt")


@tessel.task
def add(member):
    with open("total.lock", "w") as held:
        fcntl.flock(held, fcntl.LOCK_EX)
        before = int(total().read_text())
        time.sleep(1)
        total().write_text(str(before + 1))


total().write_text("0")
for member in range(6):
    add(member)
tessel.barrier()
print(total().read_text())
