"""Tasks take turns at an untracked file, by a lock on a file in the script's folder."""

import fcntl
import time
from pathlib import Path

import tessel


@tessel.task
def add(member, total):
    with open("total.lock", "w") as held:
        fcntl.flock(held, fcntl.LOCK_EX)
        before = int(total.read_text())
        time.sleep(1)
        total.write_text(str(before + 1))


(total := Path(tessel.untracked("total.txt"))).write_text("0")
for member in range(6):
    add(member, total)
tessel.barrier()
print(total.read_text())
