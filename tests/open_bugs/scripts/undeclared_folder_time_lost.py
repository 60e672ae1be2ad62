"""A task dates a folder that it makes undeclared, and the script reads that date."""

import os

from tessel import sync, task


@task
def unpack():
    os.mkdir("run")
    os.utime("run", (86400, 86400))


sync(unpack())
print(os.path.getmtime("run") == 86400)
