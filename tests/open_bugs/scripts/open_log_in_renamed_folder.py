"""A task archives the folder in which the script's log is open. What the script logs later must be in the archive.

With the argument `control`: the task copies a file and renames nothing.
"""

import logging
import sys
from pathlib import Path

from tessel import ReadWriteDir, task


@task
def archive(run: ReadWriteDir, control):
    if control:
        (run / "note").write_text("nothing to archive")
    else:
        (run / "current").rename(run / "1990")


Path("run/current").mkdir(parents=True)
logging.basicConfig(filename="run/current/log.txt", level=logging.INFO, format="%(message)s")
logging.info("1990 has run")
archive(Path("run"), "control" in sys.argv)
logging.info("mean temperature 287.4")
logging.shutdown()
print({str(path): path.read_text() for path in Path("run").rglob("log.txt")})
