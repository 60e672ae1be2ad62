#: Wrong answers
#: A declared path follows a link's old target, if an earlier task has changed the link without declaring it. Call `barrier()`
#: between.
#: Varies: only a sleep orders it.
#: Shows: another stdout: exit status 0
"""A task points the link `latest` at a new file. The next call declares the link, and gets the old file.

It passes with a barrier between the calls (`--args control`).
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from tessel import ReadFile, barrier, task

CONTROL = "control" in sys.argv


@task
def run_leg():
    time.sleep(1)
    subprocess.run(["sh", "leg.sh"], check=True)


@task
def year_of(restart: ReadFile):
    return restart.read_text().strip()


Path("leg.sh").write_text("echo 1991 > restart.1991\nln -sf restart.1991 latest\n")
Path("restart.1990").write_text("1990\n")
os.symlink("restart.1990", "latest")
run_leg()
if CONTROL:
    barrier()
print(year_of(Path("latest")))
