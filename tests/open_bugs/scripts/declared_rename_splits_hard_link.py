#: Wrong answers
#: A task's rename parts a file from its hard links if it is in a `ReadWriteDir` and they are not. That can also happen
#: to an undeclared file that the task has just overwritten, or that replaces one that it has just renamed. Rename it in
#: the script.
#: Shows: another stdout: exit status 0
"""Tasks rename files that have other names. From then on those are separate files.

It passes if the functions are no tasks (`--args control`).
"""

import os
import sys
from pathlib import Path

from tessel import ReadWriteDir, barrier, task


def declared(folder: ReadWriteDir):
    os.rename(f"{folder}/draft", f"{folder}/final")


def overwritten(folder):
    Path(folder, "draft").write_text("1989\n")
    os.rename(f"{folder}/draft", f"{folder}/final")


for promote in declared, overwritten:
    os.mkdir(folder := promote.__name__)
    Path(folder, "draft").write_text("1990\n")
    os.link(f"{folder}/draft", f"{folder}.csv")
    (promote if "control" in sys.argv else task(promote))(folder)
    barrier()
    with open(f"{folder}/final", "a") as table:
        table.write("1991\n")
    print(folder, Path(f"{folder}.csv").read_text().split())
