#: Wrong answers
#: A task finds its output's folder in place, though an earlier task has moved that away. Call `barrier()` between.
#: Shows: another stdout: exit status 0
"""A task moves a declared folder away. The next one, whose declared file lies there, still finds the folder.

It passes with a barrier between the calls (`--args control`).
"""

import os
import sys
from pathlib import Path

from tessel import ReadWriteDir, ReadWriteFile, WriteDir, barrier, task

CONTROL = "control" in sys.argv


@task
def archive(run: ReadWriteDir, place: WriteDir):
    os.rename(run, place)


@task
def add_row(table: ReadWriteFile, row):
    if not table.parent.exists():
        table.parent.mkdir()
        table.write_text("year\n")
    with open(table, "a") as file:
        file.write(f"{row}\n")


os.mkdir("run")
Path("run/table.csv").write_text("year\n1990\n")
archive(Path("run"), Path("run.1990"))
if CONTROL:
    barrier()
add_row(Path("run/table.csv"), 1991)
print(Path("run/table.csv").read_text().split())
