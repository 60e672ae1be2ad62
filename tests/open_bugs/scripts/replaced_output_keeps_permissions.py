#: Wrong answers
#: A task removes its `WriteFile` and writes it anew, or renames another file onto it: the new file has
#: the old one's permissions. Remove the old one in the script.
#: Shows: another stdout: exit status 0
"""An output is replaced in one step, so that no reader finds half of it."""

import os
from pathlib import Path

from tessel import WriteFile, barrier, task


@task
def write(out: WriteFile):
    Path("partial").write_text("new")
    os.replace("partial", out)


os.umask(0o022)
Path("out").write_text("old")
os.chmod("out", 0o600)
write("out")
barrier()
print(oct(os.stat("out").st_mode))
