#: Hangs, crashes, stopped jobs and slowness
#: One of a task's processes has an undeclared file of the disk's open, and waits for what another adds to it. It waits for ever.
#: Declare the file.
#: Shows: another stdout: exit status 0
"""The task gives up after a time, and leaves word of that. Its next attempt is right."""

import os
import subprocess
from pathlib import Path

from tessel import sync, task, untracked

GAVE_UP = untracked(os.path.abspath("gave-up"))


@task
def follow():
    with open("log") as log:
        subprocess.run("echo ended >> log", shell=True, check=True)
        if not any("ended" in log.read() for _ in range(1000)):
            Path(GAVE_UP).touch()


Path("log").touch()
sync(follow())
print(os.path.exists(GAVE_UP))
