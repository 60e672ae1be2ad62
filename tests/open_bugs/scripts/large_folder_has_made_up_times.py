#: Wrong answers
#: In a `ReadDir` of over 256 items, files have made-up times unless the task's code uses `st_mtime` or `getmtime`.
#: Shows: another stdout: exit status 0
"""A task takes the time of a file in a large folder from its status, by position."""

import os
import stat
from pathlib import Path

from tessel import ReadDir, task


@task
def time_of_first(folder: ReadDir):
    return os.stat(f"{folder}/0")[stat.ST_MTIME]


os.mkdir("days")
for day in range(365):
    Path(f"days/{day}").touch()
os.utime("days/0", (10**9, 10**9))
print(time_of_first("days"))
