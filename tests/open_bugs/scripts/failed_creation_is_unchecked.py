#: Wrong answers
#: A task fails to create a file in an undeclared folder that an earlier task has yet to make, and then makes the folder
#: itself: the failure stands. Pass it the earlier task's result.
#: Shows: (?s)another stdout.*no folder
"""`makedirs(exist_ok=True)` excuses the look that came before it."""

import os
import time
from pathlib import Path

from tessel import task, untracked

SCRIPT, GO = os.getpid(), untracked(os.path.abspath("go"))


@task(timeout=200)  # It gets a unit of its own.
def prepare(folder):
    while os.getpid() != SCRIPT and not os.path.exists(GO):
        time.sleep(0.01)
    os.mkdir(folder)


@task
def save(folder):
    try:
        outcome = Path(folder, "result").write_text("result")
    except FileNotFoundError:
        os.makedirs(folder, exist_ok=True)
        outcome = "no folder"
    os.makedirs(GO, exist_ok=True)
    return outcome


prepare("out")
print(save("out"))
