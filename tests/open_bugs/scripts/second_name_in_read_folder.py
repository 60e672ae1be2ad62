"""A task writes a file, and reads a hard link to it that lies in a ReadDir."""

import os
from pathlib import Path

from tessel import ReadDir, ReadWriteFile, task


@task
def step(restart: ReadWriteFile, inputs: ReadDir):
    Path(restart).write_text("1991")
    return Path(inputs, "latest").read_text()


os.mkdir("inputs")
Path("restart").write_text("1990")
os.link("restart", "inputs/latest")
print(step("restart", "inputs"))
