#: Wrong answers
#: Long runs of zeros in a task's large files become holes. The bytes are right, but `du` shows less.
#: Shows: another stdout: exit status 0
"""The script asks whether an output has a hole."""

import os
from pathlib import Path

from tessel import WriteFile, task


@task
def write(path: WriteFile):
    Path(path).write_bytes(bytes(2**22))


write("mask")
print(os.lseek(os.open("mask", os.O_RDONLY), 0, os.SEEK_HOLE))
