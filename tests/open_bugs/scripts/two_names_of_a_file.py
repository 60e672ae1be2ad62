"""A task gets two hard links of one file as separate arguments, writes one and reads the other."""

import os
from pathlib import Path

from tessel import ReadFile, ReadWriteFile, task


@task
def step(restart: ReadWriteFile, latest: ReadFile):
    Path(restart).write_text("1991")
    return Path(latest).read_text()


Path("restart").write_text("1990")
os.link("restart", "latest")
print(step("restart", "latest"))
