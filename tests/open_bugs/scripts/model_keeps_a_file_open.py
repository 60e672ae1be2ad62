#: Correct scripts that are refused
#: Tasks that go on from state that cannot be sent, such as a file that a model or a cache keeps open. The
#: job stops once, and the same command then runs them in the script.
#: Shows: Run the same command again
"""Tasks read one line each from a file that a cache keeps open."""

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
