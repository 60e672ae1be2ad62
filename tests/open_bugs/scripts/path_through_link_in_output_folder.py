"""A task's output folder holds a link to another task's, and a later task reads through it."""

import os
import time
from pathlib import Path

from tessel import ReadFile, WriteDir, sync, task


@task
def make(folder: WriteDir):
    os.mkdir(folder)
    Path(folder, "restart").write_text("1990")


@task
def prepare(folder: WriteDir):
    time.sleep(0.5)
    os.mkdir(folder)
    os.symlink("../year1", Path(folder, "previous"))


@task
def read(path: ReadFile):
    return Path(path).read_text()


make("year1")
prepare("year2")
print(sync(read("year2/previous/restart")))
