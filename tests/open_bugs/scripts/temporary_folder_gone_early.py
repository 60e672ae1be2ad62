"""The script gives tasks a folder from mkdtemp, with no mode, and removes it."""

import glob
import shutil
import tempfile
import time
from pathlib import Path

from tessel import task


@task
def count(folder):
    time.sleep(0.1)
    return len(glob.glob(f"{folder}/*.txt"))


folder = tempfile.mkdtemp()
Path(folder, "a.txt").write_text("1")
n = count(folder)
shutil.rmtree(folder)
print(n)
