"""A task rewrites the script's open and locked log, and renames it. The script then logs on."""

import fcntl
from pathlib import Path

from tessel import ReadWriteDir, task


@task
def archive(run: ReadWriteDir):
    (run / "log").write_text("archived\n")
    (run / "log").rename(run / "log.1990")


Path("run").mkdir()
with open("run/log", "a") as log:
    fcntl.flock(log, fcntl.LOCK_EX)
    print("1990 has run", file=log, flush=True)
    archive(Path("run"))
    print("mean temperature 287.4", file=log)
