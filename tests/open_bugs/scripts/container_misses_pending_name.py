#: Wrong answers
#: A program that cannot be followed is handed a file's path, and also uses a name of its own for it. It finds the disk's state if nothing is
#: there yet, or if it only asks for the status. So the result can vary between runs. The run names the line. `--check` finds it in a line's first two
#: calls, for a file that the run has written. Use only the path. A server that a task asks to read a path, as through paramiko, sees the disk too,
#: and the run names that line too, unless the task also listens. `--check` does not find that.
#: Shows: another stdout: exit status 0
"""A watch on the disk hears only of files that are opened."""

import os
import subprocess
import time
from pathlib import Path

from tessel import ReadFile, task, untracked

SCRIPT, GO = os.getpid(), untracked(os.path.abspath("go"))

CODE = b'#include <stdio.h>\nint main() { return !fopen("namelist", "r"); }'
subprocess.run(["cc", "-static", "-xc", "-", "-o", "apptainer"], input=CODE, check=True)


@task
def model(namelist: ReadFile):
    limit = time.monotonic() + 15  # Under `--check`, the script waits for this call.
    while os.getpid() != SCRIPT and not os.path.exists(GO) and time.monotonic() < limit:
        time.sleep(0.01)
    return subprocess.call(["./apptainer", namelist])


Path("namelist").write_text("1")
result = model("namelist")
Path("namelist").unlink()
os.mkdir(GO)
print(result)
