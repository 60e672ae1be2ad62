#: Lost data
#: A task overwrites an undeclared file that has a second hard link, and then removes the name that it used, or changes it and then replaces that name.
#: The other name keeps the old content. So it does after an append, if an earlier task's link has yet to reach the disk. Remove the name in the script.
#: Shows: another files: exit status 0
"""Only a path's last state is kept."""

import os
from pathlib import Path

from tessel import task


@task
def member():
    Path("work").write_text("new")
    os.remove("work")


Path("archive").write_text("old")
os.link("archive", "work")
member()
