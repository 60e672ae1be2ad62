"""A program touches a WriteFile and then adds to it. The older rows are lost."""

import subprocess
from pathlib import Path

import tessel


@tessel.task
def note(out: tessel.WriteFile):
    subprocess.run(f"touch {out}; echo new >> {out}", shell=True, check=True)


Path("rows.txt").write_text("old\n")
note("rows.txt")
print(Path("rows.txt").read_text())
