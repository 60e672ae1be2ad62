#: Correct scripts that are refused
#: A compiled model crashes for want of what an earlier task set up in it, and so gets no trial. Set it up in
#: each task, or in the script.
#: Shows: SIGSEGV
"""One task allocates a model's table, and later ones read it."""

import ctypes
import subprocess

from tessel import task

SOURCE = """#include <stdlib.h>
static int *table;
int spin(int n) { table = calloc(n, 4); table[1] = 7; return n; }
int run(int member) { return table[1] + member; }
"""
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", "model.so"], input=SOURCE, text=True)
model = ctypes.CDLL("./model.so")


@task
def spin(n):
    return model.spin(n)


@task
def run(member):
    return model.run(member)


spin(5)
print([run(member) for member in range(5)])
