#: Wrong answers
#: The script's array misses unfinished tasks' changes, if it lies in memory that a model allocated as it loaded, or in an
#: initialized variable of an extension module that is not f2py's. Call `tessel.barrier()` first.
#: Shows: another stdout: exit status 0
"""The script reads a model's block with no sync."""

import ctypes
import subprocess

from tessel import task

SOURCE = """#include <stdlib.h>
int *heat; __attribute__((constructor)) void start(void) { heat = calloc(9, 4); }
int run(int x) { return *heat += x; }"""
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", "model.so"], input=SOURCE, text=True)
model = ctypes.CDLL("./model.so")
heat = ctypes.POINTER(ctypes.c_int).in_dll(model, "heat").contents


@task
def run(years):
    return model.run(years)


result = run(3)
print(heat.value, result)
