#: Lost data
#: A task's program writes over the start of a `WriteFile` that an earlier task has yet to finish: the rest of
#: that file is lost. Use `ReadWriteFile`.
#: Shows: another stdout: exit status 0
"""A task's program writes over the start of a longer file that an earlier task has yet to write."""

import subprocess
import time
from pathlib import Path

from tessel import WriteFile, barrier, task


@task
def spin_up(out: WriteFile):
    time.sleep(0.5)
    Path(out).write_text("1990 287.1\n1991 287.4\n")


@task
def correct(out: WriteFile):
    subprocess.run(["dd", f"of={out}", "conv=notrunc", "status=none"], input=b"1990 287.2\n")


spin_up("means.txt")
correct("means.txt")
barrier()
print(Path("means.txt").read_text())
