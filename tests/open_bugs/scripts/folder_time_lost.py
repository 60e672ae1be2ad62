"""A task dates its output folder, and the script reads that date."""

import os

from tessel import WriteDir, task


@task
def unpack(folder: WriteDir):
    os.mkdir(folder)
    os.utime(folder, (86400, 86400))


unpack("run")
print(os.path.getmtime("run") == 86400)
