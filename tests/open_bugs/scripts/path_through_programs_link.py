#: Correct scripts that are refused
#: A path through a link that a task's program has yet to make. Sync first.
#: Shows: lies behind a link
"""A task's program links to a folder from its output folder. The next call reads through the link."""

import subprocess
from pathlib import Path

from tessel import ReadFile, WriteDir, task


@task
def lay_out(run: WriteDir):
    Path(run).mkdir(exist_ok=True)
    subprocess.run(["sh", "link.sh", run], check=True)


@task
def read(path: ReadFile):
    return Path(path).read_text()


Path("forcing").mkdir()
Path("forcing/co2").write_text("280")
Path("link.sh").write_text('sleep 1; ln -s ../forcing "$1/input"')
lay_out("run")
print(read("run/input/co2"))
