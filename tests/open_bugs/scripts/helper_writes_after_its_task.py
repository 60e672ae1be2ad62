#: Correct scripts that are refused
#: A thread or program that a task left waiting writes a file later. Wait for it in the task, or pass the
#: path to `tessel.untracked`.
#: Shows: was written after that task had ended
"""A wait with a timeout looks like one that never ends by itself."""

import threading
import time
from pathlib import Path

from tessel import sync, task


def save():
    threading.Event().wait(2)
    Path("notes").write_text("late")


@task
def start():
    threading.Thread(target=save, daemon=True).start()


sync(start())
time.sleep(4)
