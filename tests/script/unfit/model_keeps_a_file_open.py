import functools
from pathlib import Path

from tessel import task


@functools.cache
def forcing():
    return Path("forcing.txt").open()


@task
def read():
    return forcing().readline()


Path("forcing.txt").write_text("280\n285\n290\n")
print([read() for _ in range(3)])
