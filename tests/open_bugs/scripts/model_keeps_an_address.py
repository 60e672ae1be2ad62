#: Wrong answers
#: Compiled code in the script keeps an array's address: it misses a task's write. Sync first.
#: Shows: another stdout: exit status 0
"""Compiled code in the script keeps an array's address, and reads it after a task's write."""

import ctypes
import os
import subprocess

import numpy as np

from tessel import ReadWrite, task

source = "static double *kept; void attach(double *x) { kept = x; } int peek() { return *kept; }"
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", "model.so"], input=source, text=True)
model = ctypes.CDLL(os.path.abspath("model.so"))


@task
def step(state: ReadWrite[np.ndarray]):
    state += 1


state = np.zeros(1)
model.attach(state.ctypes)
step(state)
print(model.peek())
