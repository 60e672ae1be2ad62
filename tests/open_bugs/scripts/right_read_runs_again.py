#: Hangs, crashes, stopped jobs and slowness
#: A task runs again, though it read the right content, if an earlier task's undeclared write reached the disk after it was sent. Declare the file.
#: Shows: another stdout: exit status 0
"""Nothing says when in its run the task read the file."""

import os
import time
from pathlib import Path

from tessel import sync, task, untracked

SCRIPT, MARKS = os.getpid(), Path(untracked(os.path.abspath("marks")))


def after(mark):
    while os.getpid() != SCRIPT and not (MARKS / mark).exists():
        time.sleep(0.01)


@task
def write(path):
    after("attempts")
    Path(path).write_text("1990")


@task
def read(path):
    with open(MARKS / "attempts", "a") as attempts:
        attempts.write("+")
    after("written")
    return Path(path).read_text()


MARKS.mkdir()
written, text = write("restart"), read("restart")
sync(written)
(MARKS / "written").touch()
print(sync(text), (MARKS / "attempts").read_text())
