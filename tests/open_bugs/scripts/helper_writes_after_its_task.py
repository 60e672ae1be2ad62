#: Correct scripts that are refused
#: A thread or program that a task left waiting writes a file later. Wait for it in the task, or pass the
#: path to `tessel.untracked`.
#: Shows: was written after that task had ended
"""A wait with a timeout looks like one that never ends by itself."""

import os
import threading
import time
from pathlib import Path

from tessel import sync, task, untracked

GO = untracked(os.path.abspath("go"))


def save():
    while not os.path.exists(GO):
        threading.Event().wait(2)
    try:
        Path("notes").write_text("late")
    finally:
        os.rmdir(GO)


@task
def start():
    threading.Thread(target=save, daemon=True).start()


sync(start())
os.mkdir(GO)
while os.path.exists(GO):
    time.sleep(0.01)
