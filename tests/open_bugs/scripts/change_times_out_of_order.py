#: Wrong answers
#: A task does not see its files' real change times. After the run, and for a task's programs, those are not in program order. Use `getmtime`.
#: Shows: another stdout: exit status 0
"""A task and the script ask a program for the change time of one file."""

import subprocess
import time
from pathlib import Path

from tessel import ReadFile, task


def changed(path: ReadFile):
    return subprocess.check_output(["stat", "-c", "%z", path])


Path("namelist").touch()
time.sleep(1.1)
print(task(changed)("namelist") == changed("namelist"))
