#: Wrong answers
#: A task's programs, compiled code and installed libraries can see another time on a finished, unsynced output than the script does. That takes
#: a file written out of turn (by the script while the writer ran, or by an earlier call after it), a resume, a disk or node with another clock or
#: whole seconds, or a folder's file from before its last writer. Sync the file first.
#: Shows: another stdout: exit status 0
"""The script writes a file while a call runs. A program then asks for the time of its output."""

import os
import subprocess
import time
from pathlib import Path

from tessel import ReadFile, WriteFile, task, untracked


@task
def write(path: WriteFile, flag, script):
    while os.getpid() != script and not os.path.exists(flag):
        time.sleep(0.01)
    time.sleep(0.1)
    Path(path).write_text("1990")


def date(path: ReadFile):
    return subprocess.check_output(["date", "+%s.%N", "-r", path])


flag = untracked(os.path.abspath("flag"))
write("restart", flag, os.getpid())
seen = task(date)("restart")
Path("log").touch()
Path(flag).touch()
print(seen == date("restart"))
