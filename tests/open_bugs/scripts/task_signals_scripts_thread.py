#: Hangs, crashes, stopped jobs and slowness
#: A running task makes a file for a thread of the script, and waits for the answer, which never comes.
#: Pass their folder to `tessel.untracked`.
#: Shows: no answer came
"""A task's files are private until it ends. 0.3.2 used temporary folders in place."""

import tempfile
import threading
import time
from pathlib import Path

from tessel import task


def wait_for(path):
    deadline = time.monotonic() + 5
    while not path.exists():
        assert time.monotonic() < deadline, "no answer came"
        time.sleep(0.01)


def answer(folder):
    wait_for(folder / "request")
    (folder / "answer").touch()


@task
def ask(folder):
    (folder / "request").touch()
    wait_for(folder / "answer")


threading.Thread(target=answer, args=[folder := Path(tempfile.mkdtemp())]).start()
print(ask(folder))
