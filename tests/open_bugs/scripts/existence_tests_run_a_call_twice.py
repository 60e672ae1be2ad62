#: Hangs, crashes, stopped jobs and slowness
#: A call runs twice if its shell tests for a pending file, and for an undeclared one that the script wrote meanwhile. The run names the line.
#: Declare both.
#: Shows: (?s)another stdout: exit status 0.*whose time was not settled
"""A shell's `-f` makes the same system call as its `-nt`."""

import os
import time
from pathlib import Path

from tessel import ReadFile, WriteFile, sync, task, untracked

SCRIPT, GO = os.getpid(), untracked(os.path.abspath("go"))
ATTEMPTS = untracked(os.path.abspath("attempts"))


@task
def write(path: WriteFile):
    while os.getpid() != SCRIPT and not os.path.exists(GO):
        time.sleep(0.01)
    time.sleep(0.02)  # A tick of the files' clock.
    Path(path).touch()


@task
def step(path: ReadFile):
    os.system(f"[ -f {path} ] && [ -f namelist ] && echo attempt >> {ATTEMPTS}")


write("restart")
Path("namelist").touch()
done = step("restart")
os.mkdir(GO)
sync(done)
print(Path(ATTEMPTS).read_text())
