#: Wrong answers
#: In a task, an undeclared folder's time does not show earlier tasks' pending files. Sync those first.
#: Shows: another stdout: exit status 0
"""A task asks when anything last came to a folder."""

import os
import time
from pathlib import Path

from tessel import WriteFile, task, untracked

SCRIPT, GO = os.getpid(), untracked(os.path.abspath("go"))


@task
def write(path: WriteFile):
    while os.getpid() != SCRIPT and not os.path.exists(GO):
        time.sleep(0.01)
    began = time.time()
    time.sleep(0.05)
    Path(path).touch()
    return began


@task
def last_change():
    answer = os.path.getmtime("results")
    Path(GO).touch()
    return answer


os.mkdir("results")
began = write("results/1990")
print(last_change() > began)
