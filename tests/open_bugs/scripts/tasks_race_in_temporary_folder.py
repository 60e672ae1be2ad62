"""One task writes in the script's mkdtemp folder, and the next reads there. Neither declares it."""

import os
import shutil
import tempfile
import time
from pathlib import Path

from tessel import task


@task
def write(folder):
    time.sleep(2)
    Path(folder, "a.txt").touch()


@task
def look(folder):
    return os.listdir(folder)


write(folder := tempfile.mkdtemp())
print(look(folder))
shutil.rmtree(folder)
