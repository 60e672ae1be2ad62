#: Correct scripts that are refused
#: The script removes a run folder that a task has yet to write in, and whose name the task puts together from
#: its arguments. Sync first.
#: Shows: storm.txt without declaring it
"""The script removes each run folder. The task puts its name together from the arguments."""

import os
import shutil
import time
from pathlib import Path

from tessel import WriteFile, task


@task
def run(case, member, summary: WriteFile):
    time.sleep(0.5)
    Path(summary).write_text("done")
    if member > 0:
        Path(f"{case}{member}", "storm.txt").write_text("storm")


for member in range(3):
    os.mkdir(folder := f"control{member}")
    Path(folder, "namelist").touch()
    run("control", member, f"summary{member}.txt")
    shutil.rmtree(folder)
