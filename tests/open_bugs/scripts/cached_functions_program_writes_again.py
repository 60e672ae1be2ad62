#: Wrong answers
#: A cached function that tasks call runs a program that adds a row to a file: you get up to a row for each task.
#: Shows: another files: exit status 0
"""A cached function that tasks call runs a program, which adds a row to a file."""

import functools
import subprocess
import time

from tessel import sync, task


@functools.cache
def grid():
    subprocess.run("echo grid T63 >> provenance.txt", shell=True, check=True)
    return 63


@task
def run(member):
    time.sleep(0.3)
    return grid() + member


print(sync([run(member) for member in range(8)]))
