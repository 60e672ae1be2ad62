"""A check fails, so the clean-up after it never runs. The script has its log open in the run folder, and syncs nothing.

With the argument `control`: no log.
"""

import sys
import time
from pathlib import Path

from tessel import ReadWriteDir, task


@task
def verify_archive():
    time.sleep(3)
    raise ValueError("the archive is incomplete")


@task
def clean_up(run: ReadWriteDir):
    (run / "raw.dat").unlink()


Path("run").mkdir()
Path("run/raw.dat").write_text("the only copy")
log = None if "control" in sys.argv else open("run/log.txt", "a")
verify_archive()
clean_up(Path("run"))
