import os
import sys
from pathlib import Path

from tessel import ReadDir, WriteDir, barrier, task

CONTROL = "control" in sys.argv


@task
def save(folder: WriteDir, parts):
    folder.mkdir(exist_ok=True)
    for part in range(parts):
        (folder / f"part{part}").write_text(str(parts))


@task
def count(folder: ReadDir):
    return len(os.listdir(folder))


save(Path("table"), 5)
if CONTROL:
    barrier()
save(Path("table"), 3)
print(count(Path("table")))
