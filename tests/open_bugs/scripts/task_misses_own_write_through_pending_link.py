#: Wrong answers
#: A task makes an undeclared hard link. A later one writes the file by one name and reads it by the other, and gets the old content.
#: Make the link in the script.
#: Varies: nothing keeps the first call from retiring before the second starts.
#: Shows: another (stdout|status|files)
"""The two names are given as separate copies."""

import os
from pathlib import Path

from tessel import task


@task
def link():
    os.link("state", "latest")


@task
def update(_):
    Path("state").write_text("new")
    return Path("latest").read_text()


Path("state").write_text("old")
print(update(link()))
