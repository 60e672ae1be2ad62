"""A task takes the experiment's folder, a member's folder in it, and a file in that. The script has a process pool open.

With the argument `control`: no pool.
"""

import multiprocessing
import sys
from pathlib import Path

from tessel import ReadWriteDir, WriteFile, task


@task
def run_year(experiment: ReadWriteDir, member: ReadWriteDir, output: WriteFile, year):
    (experiment / "progress").write_text(str(year))
    (member / "restart").write_text(str(year))
    output.write_text("fields")


Path("run/member").mkdir(parents=True)
pool = None if "control" in sys.argv else multiprocessing.Pool(1)
for year in range(3):
    run_year(Path("run"), Path("run/member"), Path(f"run/member/{year}.nc"), year)
