#: Wrong answers
#: A task makes an undeclared folder inside an earlier call's pending one. A later call that declares the pending folder misses it, and drops it if
#: it writes that folder. Before a barrier, so does the script's rename or copy of the pending folder, and its use of the new one may raise
#: `FileNotFoundError`. Make it in the earlier call, or declare it.
#: Shows: another stdout: exit status 0
"""The folder is in no version."""

import os
import time

from tessel import ReadDir, WriteDir, task, untracked

SCRIPT, GO = os.getpid(), untracked(os.path.abspath("go"))


@task
def lay_out(run: WriteDir):
    while os.getpid() != SCRIPT and not os.path.exists(GO):
        time.sleep(0.01)
    os.mkdir(run)


@task
def prepare(member):
    os.makedirs(f"run/m{member}")


@task
def members(run: ReadDir):
    return os.listdir(run)


lay_out("run")
prepare(0)
found = members("run")
os.mkdir(GO)
print(found)
