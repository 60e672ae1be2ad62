#: Wrong answers
#: A task's rename of an undeclared file parts it from its hard links. Rename it in the script.
#: Shows: another stdout: exit status 0
"""A task renames an undeclared file that has another name. From then on they are two files.

It passes if the script renames it (`--args control`).
"""

import os
import sys
from pathlib import Path

from tessel import barrier, task

CONTROL = "control" in sys.argv


@task
def promote():
    os.rename("draft.csv", "final.csv")


Path("draft.csv").write_text("1990\n")
os.link("draft.csv", "published.csv")
if CONTROL:
    os.rename("draft.csv", "final.csv")
else:
    promote()
barrier()
with open("final.csv", "a") as table:
    table.write("1991\n")
print(Path("published.csv").read_text().split())
