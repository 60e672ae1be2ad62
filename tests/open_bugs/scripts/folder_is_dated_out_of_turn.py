#: Wrong answers
#: A task sets the time, owner or extended attributes of an undeclared folder on the disk at once, and not in program order. Declare
#: it `ReadWriteDir`, or set those in the script.
#: Shows: another stdout: exit status 0
"""The second call is the first to run."""

import os
import time
from pathlib import Path

from tessel import barrier, task, untracked

SCRIPT, GO = os.getpid(), untracked(os.path.abspath("go"))


@task
def date(seconds):
    while seconds == 1000 and os.getpid() != SCRIPT and not os.path.exists(GO):
        time.sleep(0.01)
    os.utime("results", (seconds, seconds))
    Path(GO).touch()


os.mkdir("results")
date(1000), date(2000)
barrier()
print(os.path.getmtime("results"))
