#: Wrong answers
#: A task's program that appends to an undeclared log, and asks the open file for its size, can get a stale one.
#: Shows: another stdout: exit status 0
"""A program adds a header to a log if the open file is empty."""

import subprocess
import time
from pathlib import Path

from tessel import barrier, task


@task
def run(seconds):
    time.sleep(seconds)
    subprocess.run(["perl", "model.pl"], check=True)


Path("model.pl").write_text('open F, ">>log"; print F "header\\n" if -z F; print F "row\\n"')
Path("log").touch()
run(1)
run(0)
barrier()
print(Path("log").read_text())
