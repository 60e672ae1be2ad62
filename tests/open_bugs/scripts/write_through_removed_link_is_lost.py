#: Lost data
#: A task makes an undeclared hard link. Before that reaches the disk, a later one changes the file, and then removes or replaces the name that it
#: used. The other name keeps the old content. Make the link in the script.
#: Varies: nothing keeps the first call from retiring before the second starts.
#: Shows: another files: exit status 0
"""Only a path's last state is kept."""

import os
from pathlib import Path

from tessel import task


@task
def link():
    os.link("work", "archive")


@task
def member():
    Path("work").write_text("new")
    os.remove("work")


Path("work").write_text("old")
link()
member()
