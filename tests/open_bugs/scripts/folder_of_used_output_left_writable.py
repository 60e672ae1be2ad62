#: Security
#: A task write-protects a folder that it made for its output, and the script reads that output while an earlier
#: task still runs: the folder stays writable.
#: Shows: another stdout: exit status 0
"""A task write-protects the folder of its output, which the script reads while another task runs."""

import os
import time
from pathlib import Path

from tessel import WriteFile, barrier, task


@task
def spin_up():
    time.sleep(2)


@task
def run(out: WriteFile):
    out.parent.mkdir(exist_ok=True)
    out.write_text("output")
    out.parent.chmod(0o555)


spin_up()
run(Path("m0/history.txt"))
print(Path("m0/history.txt").read_text())
barrier()
print(oct(os.stat("m0").st_mode))
os.chmod("m0", 0o755)
