#: Lost data
#: While a program that the script started is running, a task rewrites and renames a log that the script has open
#: and locked: the script's later lines are lost.
#: Shows: another files: exit status 0
"""A task rewrites and renames the script's locked log, while a program of the script's runs."""

import fcntl
import subprocess
from pathlib import Path

from tessel import ReadWriteDir, task


@task
def archive(run: ReadWriteDir):
    (run / "log").write_text("archived\n")
    (run / "log").rename(run / "log.1990")


Path("run").mkdir()
with subprocess.Popen(["cat"], stdin=subprocess.PIPE), open("run/log", "a") as log:
    fcntl.flock(log, fcntl.LOCK_EX)
    print("1990 has run", file=log, flush=True)
    archive(Path("run"))
    print("mean temperature 287.4", file=log)
