#: Wrong answers
#: A task's new files leave their folder's time unchanged, so `make` and imports can miss them. Declare the folder.
#: Varies: only a sleep orders it.
#: Shows: another stdout: exit status 0
"""A task adds a file to an undeclared folder. The folder's time does not move, so `make` leaves an old product.

It passes if another task adds the file, before a barrier (`--args control`).
"""

import subprocess
import sys
from pathlib import Path

from tessel import barrier, task

CONTROL = "control" in sys.argv


@task
def shell(command):
    subprocess.run(command, shell=True, check=True)


Path("Makefile").write_text("all.txt: obs\n\tcat obs/* > all.txt\n")
subprocess.run(
    "mkdir obs; echo 1 > obs/day1; sleep 0.1; make -s; sleep 0.1", shell=True, check=True
)
if CONTROL:
    shell("echo 2 > obs/day2")
    barrier()
    shell("make -s")
else:
    shell("echo 2 > obs/day2; make -s")
barrier()
print(Path("all.txt").read_text().split())
