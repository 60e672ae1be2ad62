"""A task's program makes its output private, and a later task rewrites it as a WriteFile."""

import os
import subprocess
from pathlib import Path

from tessel import WriteFile, task


@task
def draft(out: WriteFile):
    subprocess.run(["perl", "model.pl", out], check=True)


@task
def revise(out: WriteFile):
    Path(out).write_text("still embargoed")


Path("model.pl").write_text('umask 077; open F, ">", $ARGV[0]; print F "embargoed"')
draft("out.txt")
revise("out.txt")
print(oct(os.stat("out.txt").st_mode))
