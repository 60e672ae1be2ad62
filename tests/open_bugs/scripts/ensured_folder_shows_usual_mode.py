#: Wrong answers
#: A task sees the usual mode on a new private folder, if it takes the result of one that called
#: `makedirs(exist_ok=True)` on it. Make the folder in the script.
#: Shows: (?s)another stdout.*is open
"""The second task's folder is handed on, with a mode that it never had."""

import os
import time
from pathlib import Path

from tessel import task, untracked

SCRIPT, GO = os.getpid(), untracked(os.path.abspath("go"))


@task(timeout=200)  # It gets a unit of its own.
def prepare(folder):
    while os.getpid() != SCRIPT and not os.path.exists(GO):
        time.sleep(0.01)
    os.mkdir(folder, 0o700)


@task
def save(folder):
    os.makedirs(folder, exist_ok=True)
    Path(folder, "result").touch()
    return folder


@task
def check(folder):
    mode = os.stat(folder).st_mode
    os.makedirs(GO, exist_ok=True)
    return "is open" if mode & 0o077 else "is private"


os.umask(0o022)
prepare("out")
print(check(save("out")))
