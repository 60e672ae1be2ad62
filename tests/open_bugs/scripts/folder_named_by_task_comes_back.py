"""The script removes each run folder. The task declares one output, and names the folder itself."""

import os
import shutil
import time
from pathlib import Path

from tessel import WriteFile, task


@task
def run(member, summary: WriteFile):
    time.sleep(0.5)
    Path(summary).write_text("done")
    if member > 0:
        Path(f"member{member}", "storm.txt").write_text("storm")


for member in range(3):
    os.mkdir(folder := f"member{member}")
    Path(folder, "namelist").touch()
    run(member, f"summary{member}.txt")
    shutil.rmtree(folder)
