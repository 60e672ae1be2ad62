"""A program makes a private file in a pending folder, which the next call fills again."""

import subprocess
import sys
from pathlib import Path

from tessel import WriteDir, task

MODEL = "import os; os.open('run/a', os.O_CREAT, 0o600)"


@task
def draft(run: WriteDir):
    run.mkdir()
    subprocess.run([sys.executable, "-c", MODEL], check=True)


@task
def revise(run: WriteDir):
    (run / "a").write_text("still embargoed")


draft(Path("run"))
revise(Path("run"))
