#: Wrong answers
#: A compiled model forgets what an earlier task left in its variables.
#: Shows: another stdout: exit status 0
"""A compiled model keeps its heat from one task to the next."""

import ctypes
import os
import subprocess

from tessel import sync, task

source = "static int heat; int run(int years) { return heat += years; }"
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", "model.so"], input=source, text=True)
model = ctypes.CDLL(os.path.abspath("model.so"))


@task
def run(years):
    return model.run(years)


print(sync([run(1), run(2)]))
