#: Wrong answers
#: A task starts again from a [checkpoint](compiled-models.md#checkpoints), and all its steps print the very same text. Some of that is
#: missing from standard output. Files and results are right. Print each step's number.
#: Shows: a year is done
"""The second attempt's lines begin with all of the first's, as if it had printed those again."""

import os
import signal
from pathlib import Path

from tessel import checkpoint, task, untracked

SCRIPT, SAVED = os.getpid(), untracked(os.path.abspath("saved"))


@task
def model():
    for year in range(len(list(Path().glob("history.*"))), 4):
        print("a year is done")
        Path(f"history.{year}").write_text("")
        checkpoint()
        if year == 1 and not os.path.exists(SAVED):
            os.mkdir(SAVED)
            if os.getpid() != SCRIPT:
                os.kill(os.getpid(), signal.SIGKILL)


model()
