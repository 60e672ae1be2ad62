#: Proven limits
#: A task sees a made-up, recent time on another task's output that has not been synced. The script and other calls see other ones. One call's
#: times are in program order, except for undeclared files as its programs and compiled code see them. Sync the file first.
#: Shows: another stdout: exit status 0
"""A task asks for an output's time before earlier members have written theirs."""

import os
import time
from pathlib import Path

from tessel import ReadFile, WriteFile, task


@task
def write(path: WriteFile, seconds):
    time.sleep(seconds)
    Path(path).write_text("1990")


@task
def date(path: ReadFile):
    return os.path.getmtime(path)


seen = []
for member in range(4):
    write(f"restart{member}", 3 - member)
    seen.append(date(f"restart{member}"))
print(seen[3] == os.path.getmtime("restart3"))
