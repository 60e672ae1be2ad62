#: Wrong answers
#: A call that read a stale file runs again, but the thread that its first attempt left waiting goes on, and adds its row to a log too.
#: So does the thread of a call after a failure, which never runs line by line. Wait for it in the task.
#: Shows: another files: exit status 0
"""A row between calls is not tied to the attempt that left its writer."""

import os
import threading
import time
from pathlib import Path

from tessel import barrier, sync, task, untracked

SCRIPT, MARKS = os.getpid(), Path(untracked(os.path.abspath("marks")))


def later(text):
    while not (MARKS / "go").exists():
        threading.Event().wait(0.5)
    with open("rows", "a") as log:
        print(text, file=log)
    (MARKS / text).unlink()


@task
def prepare():
    while os.getpid() != SCRIPT and not (MARKS / "old").exists():
        time.sleep(0.01)
    Path("input").write_text("new")


@task
def member():
    (MARKS / (text := Path("input").read_text())).touch()
    threading.Thread(target=later, args=[text], daemon=True).start()


MARKS.mkdir(), Path("input").write_text("old")
sync([prepare(), member()]), barrier()
(MARKS / "go").touch()
while os.listdir(MARKS) != ["go"]:
    time.sleep(0.01)
