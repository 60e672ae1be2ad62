#: Wrong answers
#: Tasks that find the script's `mkdtemp` folder only in the environment are not ordered. Declare it.
#: Shows: another stdout: exit status 0
"""Tasks find the script's mkdtemp folder in the environment. One writes there, the next reads."""

import os
import shutil
import tempfile
import time
from pathlib import Path

from tessel import task


@task
def write():
    time.sleep(2)
    Path(os.environ["SCRATCH"], "a.txt").touch()


@task
def look():
    return os.listdir(os.environ["SCRATCH"])


os.environ["SCRATCH"] = tempfile.mkdtemp()
write()
print(look())
shutil.rmtree(os.environ["SCRATCH"])
