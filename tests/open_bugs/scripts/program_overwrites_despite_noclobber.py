"""A model's own script refuses to overwrite its output, which is a WriteFile, and last month's file is there."""

import subprocess
from pathlib import Path

from tessel import WriteFile, task


@task
def run(out: WriteFile):
    subprocess.run(["sh", "model.sh", out], stderr=subprocess.DEVNULL)


Path("model.sh").write_text('set -C; echo new > "$1"\n')
Path("out.txt").write_text("last month's")
run("out.txt")
print(Path("out.txt").read_text())
