#: Correct scripts that are refused
#: A program that cannot be followed, such as a container, is handed a file's path and also opens it by
#: a name of its own, where the disk has another version. Use only the path.
#: Shows: namelist is opened on the disk
"""Its twin, which opens `words[1]`, is right. See journal/untraced-programs.md."""

import os
import subprocess
import time
from pathlib import Path

from tessel import ReadFile, task, untracked

SCRIPT, GO = os.getpid(), untracked(os.path.abspath("go"))

CODE = """#include <stdio.h>
int main(int count, char **words) { return getc(fopen("namelist", "r")); }
"""
subprocess.run(["cc", "-static", "-xc", "-", "-o", "apptainer"], input=CODE.encode(), check=True)


@task
def model(namelist: ReadFile):
    while os.getpid() != SCRIPT and not os.path.exists(GO):
        time.sleep(0.01)
    return subprocess.call(["./apptainer", namelist])


results = []
for member in range(3):
    Path("namelist").write_text(str(member))
    results.append(model("namelist"))
os.mkdir(GO)
print(results)
