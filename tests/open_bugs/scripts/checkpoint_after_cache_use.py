#: Wrong answers
#: A task starts again from a [checkpoint](compiled-models.md#checkpoints), and only its lost attempt had used a cache, a library or a
#: global random generator that an earlier task or the script has changed. That use is not checked. Pass such values as arguments.
#: Shows: factor 1
"""Only the model's first year reads the cached settings, which an earlier task has yet to change."""

import functools
import os
import signal
import time
from pathlib import Path

from tessel import checkpoint, task, untracked

SCRIPT, SAVED = os.getpid(), untracked(os.path.abspath("saved"))
RESTARTED = untracked(os.path.abspath("restarted"))


@functools.cache
def settings():
    return {"factor": 1}


@task(timeout=200)  # It gets a unit of its own.
def calibrate():
    while os.getpid() != SCRIPT and not os.path.exists(RESTARTED):
        time.sleep(0.01)
    settings()["factor"] = 7


@task
def model():
    if not os.path.exists("restart"):
        Path("restart").write_text(f"factor {settings()['factor']}")
        checkpoint()
    if not os.path.exists(SAVED):
        os.mkdir(SAVED)
        if os.getpid() != SCRIPT:
            os.kill(os.getpid(), signal.SIGKILL)
    os.makedirs(RESTARTED, exist_ok=True)
    return Path("restart").read_text()


calibrate()
print(model())
