#: Wrong answers
#: A task opens an undeclared file of over 1 MiB with `r+`, and removes or renames it before its first write.
#: That write fails with `EBADF`. Declare the file.
#: Shows: (?s)another stdout.*Bad file descriptor
"""A large file is copied only at its first write."""

import os
from pathlib import Path

from tessel import task


@task
def work():
    with open("data", "r+b", buffering=0) as file:
        os.remove("data")
        try:
            return file.write(b"y")
        except OSError as error:
            return str(error)


Path("data").write_bytes(bytes(1_200_000))
print(work())
