#: Wrong answers
#: A task overwrites an older file at its `WriteFile`, and then reads that file's permissions. It sees a new file's, such as 644 for 600. The file
#: itself ends with the right ones. Use `ReadWriteFile`.
#: Shows: another stdout: exit status 0
"""The task writes a new file, which gets the older one's permissions as it is published."""

import os
from pathlib import Path

from tessel import WriteFile, sync, task


@task
def save(out: WriteFile):
    Path(out).write_text("new")
    return oct(os.stat(out).st_mode)


os.umask(0o022)
Path("out").write_text("old")
os.chmod("out", 0o600)
print(sync(save("out")))
