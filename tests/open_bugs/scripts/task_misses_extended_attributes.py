#: Wrong answers
#: A task does not find the extended attributes that a declared file has on the disk, and cannot remove a file's. Pass their values.
#: Shows: another stdout: exit status 0
"""Only those that tasks have set travel with a pending file."""

import os
from pathlib import Path

from tessel import ReadFile, task


@task
def has_origin(path: ReadFile):
    return "user.origin" in os.listxattr(path)


Path("forcing").touch()
os.setxattr("forcing", "user.origin", b"ERA5")
print(has_origin("forcing"))
