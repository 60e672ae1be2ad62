#: Wrong answers
#: A task's rename parts a file from its hard links if it takes the file out of one of the task's declared paths. So
#: does any rename of an undeclared file by a task that also moves something to an untracked folder. Rename it in the script.
#: Shows: another stdout: exit status 0
"""A task renames a file that has another name. From then on those are separate files."""

import os
from pathlib import Path

from tessel import ReadWriteFile, barrier, task


@task
def promote(draft: ReadWriteFile):
    os.rename(draft, "final")


Path("draft").write_text("1990\n")
os.link("draft", "table.csv")
promote("draft")
barrier()
with open("final", "a") as table:
    table.write("1991\n")
print(Path("table.csv").read_text().split())
