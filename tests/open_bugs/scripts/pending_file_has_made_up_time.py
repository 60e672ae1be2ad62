#: Wrong answers
#: A task's programs, compiled code and installed libraries see a made-up, recent time on another task's output that has not been synced,
#: while a call before its writer is still to finish. The
#: script and other calls see other ones. One call's times are in program order, except for undeclared files, if separate
#: processes ask for the times, or one that also opens the files. Sync the file first, or have the task call `os.path.getmtime` on it.
#: `--check` finds it.
#: Shows: another stdout: exit status 0
"""A task's program and the script ask for the time of one output."""

import subprocess
import time
from pathlib import Path

from tessel import ReadFile, WriteFile, task


@task
def write(path: WriteFile, seconds):
    time.sleep(seconds)
    Path(path).write_text("1990")


def date(path: ReadFile):
    return subprocess.check_output(["date", "+%s.%N", "-r", path])


seen = []
for member in range(4):
    write(f"restart{member}", 3 - member)
    seen.append(task(date)(f"restart{member}"))
print(seen == [date(f"restart{member}") for member in range(4)])
