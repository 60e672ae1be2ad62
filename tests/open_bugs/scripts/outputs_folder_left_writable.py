"""A task makes a folder to hold its declared output, and write-protects the folder."""

import os
from pathlib import Path

from tessel import WriteFile, barrier, task


@task
def run(out: WriteFile):
    out.parent.mkdir(exist_ok=True)
    out.write_text("output")
    out.parent.chmod(0o555)


run(Path("m0/history.txt"))
barrier()
print(oct(os.stat("m0").st_mode))
os.chmod("m0", 0o755)
