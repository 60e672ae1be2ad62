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
