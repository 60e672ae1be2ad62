#: Wrong answers
#: The script's `in_dll` variables, and arrays that lie in a model, miss unfinished tasks' changes.
#: Call `tessel.barrier()` first.
#: Shows: another stdout: exit status 0
"""The script reads a model's variable with no sync."""

import ctypes
import subprocess

from tessel import task

SOURCE = "int heat; int run(int x) { return heat += x; }"
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", "model.so"], input=SOURCE, text=True)
model = ctypes.CDLL("./model.so")
heat = ctypes.c_int.in_dll(model, "heat")


@task
def run(years):
    return model.run(years)


result = run(3)
print(heat.value, result)
