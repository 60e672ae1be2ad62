#: Wrong answers
#: A task sees a made-up time on a file that another task wrote and that has not been synced. Declared files are in program order, and
#: undeclared ones seem newest. Sync the file first.
#: Shows: another stdout: exit status 0
"""A task and the script ask for the time of one output."""

import os
from pathlib import Path

from tessel import ReadFile, WriteFile, task


@task
def write(path: WriteFile):
    Path(path).write_text("1990")


@task
def date(path: ReadFile):
    return os.path.getmtime(path)


write("restart")
print(date("restart") == os.path.getmtime("restart"))
