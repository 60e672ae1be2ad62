#: Wrong answers
#: A task misses an environment variable that a compiled model set as it ran in an earlier task.
#: Shows: another stdout: exit status 0
"""A compiled model sets an environment variable as it runs; a later task's program reads it."""

import ctypes
import os
import subprocess

from tessel import sync, task

source = """#include <stdlib.h>
int spin_up(int years) { return setenv("CASE", "4xCO2", 1) + years; }"""
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", "model.so"], input=source, text=True)
model = ctypes.CDLL(os.path.abspath("model.so"))


@task
def spin_up():
    return model.spin_up(10)


@task
def run():
    return subprocess.run("echo $CASE", shell=True, capture_output=True, text=True).stdout


sync(spin_up())
print(set(sync([run() for _ in range(8)])))
