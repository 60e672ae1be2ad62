#: Wrong answers
#: A time that a task copies from an input to its output is lost, unless your code uses `st_mtime` or `getmtime`.
#: Shows: another stdout: exit status 0
"""A task copies its input with `cp -p`, and the script takes the copy's time by position."""

import os
import stat
import subprocess
from pathlib import Path

from tessel import ReadFile, WriteFile, task


@task
def archive(source: ReadFile, copy: WriteFile):
    subprocess.run(["cp", "-p", source, copy], check=True)


Path("forcing").write_text("1990")
os.utime("forcing", (10**9, 10**9))
archive("forcing", "copy")
print(os.stat("copy")[stat.ST_MTIME])
