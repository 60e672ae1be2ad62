#: Wrong answers
#: A task's programs, compiled code and installed libraries see a made-up, recent time on an unsynced output even if all calls up to its
#: writer are done, as with one writer or a chain. The script sees another. `--check` finds it. Sync the file first.
#: Shows: another stdout: exit status 0
"""A task's program and the script ask for the time of the first call's output."""

import subprocess
import time
from pathlib import Path

from tessel import ReadFile, WriteFile, task


@task
def write(path: WriteFile):
    time.sleep(1)
    Path(path).write_text("1990")


def date(path: ReadFile):
    return subprocess.check_output(["stat", "-c", "%y", path])


write("restart")
print(task(date)("restart") == date("restart"))
