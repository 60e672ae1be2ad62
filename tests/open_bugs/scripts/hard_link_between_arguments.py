#: Correct scripts that are refused
#: A task makes a hard link between two arguments, and one is changed in place before both are on disk. Call `tessel.barrier()` first.
#: Shows: one file, by a hard link
"""A task makes a hard link between two of its arguments, and a later task changes one."""

import os
from pathlib import Path

from tessel import ReadWriteFile, WriteFile, task


@task
def start(restart: WriteFile, latest: WriteFile):
    Path(restart).write_text("1990")
    os.link(restart, latest)


@task
def step(restart: ReadWriteFile):
    Path(restart).write_text("1991")


start("restart", "latest")
step("restart")
print(Path("latest").read_text())
