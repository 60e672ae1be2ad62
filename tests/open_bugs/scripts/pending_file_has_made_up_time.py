#: Proven limits
#: A task sees a made-up, recent time on another task's output that has not been synced. The script and other calls see other ones. One call's
#: times are in program order, except for undeclared files as its programs and compiled code see them. Sync the file first.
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
