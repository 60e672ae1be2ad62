"""The script locks a file, and gives it to a task. Another program then tries for the lock."""

import fcntl
import subprocess
import sys
from pathlib import Path

from tessel import ReadFile, sync, task


@task
def size(path: ReadFile):
    return Path(path).stat().st_size


with open("table", "w") as table:
    fcntl.lockf(table, fcntl.LOCK_EX)
    sync(size("table"))
    rival = "import fcntl; fcntl.lockf(open('table', 'a'), fcntl.LOCK_EX | fcntl.LOCK_NB)"
    print(
        "locked"
        if subprocess.run([sys.executable, "-c", rival], capture_output=True).returncode
        else "free"
    )
