"""A model refuses to overwrite its output, which is a WriteFile, and last month's file is there."""

import subprocess
from pathlib import Path

from tessel import WriteFile, task


@task
def run(out: WriteFile):
    subprocess.run(["perl", "model.pl", out], stderr=subprocess.DEVNULL)


Path("model.pl").write_text('-e $ARGV[0] and die; open F, ">", $ARGV[0]; print F "new"')
Path("out.txt").write_text("last month's")
run("out.txt")
print(Path("out.txt").read_text())
