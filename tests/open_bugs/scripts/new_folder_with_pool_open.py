"""Tasks make and then update a run folder, while the script has a process pool and does work of its own.

With the argument `control`: no pool.
"""

import multiprocessing
import sys
import time
from pathlib import Path

from tessel import ReadWriteDir, task


@task
def run_year(run: ReadWriteDir, year):
    run.mkdir(exist_ok=True)
    (run / f"year{year}").write_text("done")


pool = None if "control" in sys.argv else multiprocessing.Pool(1)
for year in range(3):
    run_year(Path("run"), year)
    time.sleep(3)  # Plots, say.
