#: Wrong answers
#: An installed library reads a file only at its first use, and keeps it out of sight: in a closure, or in
#: compiled code that is passed the path. That file counts only for the call that read it. Do not change it
#: during a job.
#: Shows: another stdout: exit status 0
"""An earlier task changes the file, and a worker keeps what it read too soon."""

import subprocess
import sys
import time
from pathlib import Path

from tessel import task

CODE = """#include <stdio.h>
int get(char *p) { static int value; if (!value) fscanf(fopen(p, "r"), "%d", &value); return value; }
"""
Path("table").write_text("1")
(folder := Path("site-packages").absolute()).mkdir()
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", folder / "u.so"], input=CODE.encode())
(folder / "units.py").write_text(
    f"import ctypes\ndef get(): return ctypes.CDLL('{folder}/u.so').get(b'table')"
)
sys.path.append(str(folder))


@task
def tune():
    time.sleep(2)
    Path("table").write_text("2")


@task
def member(m):
    import units

    return units.get()


tune()
print([member(m) for m in range(40)])
