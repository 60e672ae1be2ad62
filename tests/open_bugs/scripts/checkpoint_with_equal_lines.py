#: Wrong answers
#: A task starts again from a [checkpoint](compiled-models.md#checkpoints), rewrites a file, and goes through its done steps again, with
#: their checkpoints. If all steps print the very same text, some of that is shown twice. Files and results are right. Print each step's number.
#: Shows: a year is done
"""The second attempt has changed a file by its first checkpoint, as if that step were a new one."""

import os
import signal
from pathlib import Path

from tessel import checkpoint, task, untracked

SCRIPT, SAVED = os.getpid(), untracked(os.path.abspath("saved"))


@task
def model():
    Path("namelist").write_text("")
    for year in range(4):
        print("a year is done")
        checkpoint()
        if year == 1 and not os.path.exists(SAVED):
            os.mkdir(SAVED)
            if os.getpid() != SCRIPT:
                os.kill(os.getpid(), signal.SIGKILL)


model()
