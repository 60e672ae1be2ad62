"""A task adds a line to the script's open log, and gives it another name. The script then logs on."""

from pathlib import Path

from tessel import ReadWriteDir, task


@task
def archive(run: ReadWriteDir):
    with open(run / "log", "a") as log:
        print("archived", file=log)
    (run / "log").rename(run / "log.1990")


Path("run").mkdir()
with open("run/log", "a") as log:
    print("1990 has run", file=log, flush=True)
    archive(Path("run"))
    print("mean temperature 287.4", file=log)
