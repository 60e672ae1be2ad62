"""The script prepares and removes a run folder for each call. Only the later tasks write there."""

import os
import shutil
import time
from pathlib import Path

from tessel import task


@task
def run(folder, has_storm):
    time.sleep(0.5)
    if has_storm:
        Path(folder, "storm.txt").write_text(folder)


for member in range(3):
    os.mkdir(folder := f"member{member}")
    Path(folder, "namelist").touch()
    run(folder, member > 0)
    shutil.rmtree(folder)
