#: Wrong answers
#: Later tasks' files appear though an update of an `Accumulate` has raised. Declare it `ReadWrite`.
#: Varies: the files race with the error.
#: Shows: another files: exit status 1
"""An update of an accumulator raises for the second member, and later tasks write files.

Line by line only the first member's file is made. It passes with `ReadWrite`.
"""

from pathlib import Path

import numpy as np

from tessel import Accumulate, ReadWrite, WriteFile, task


@task
def add(total: Accumulate[np.ndarray], member):
    total += np.ones(11 if member == 1 else 12)


@task
def mark_done(marker: WriteFile):
    Path(marker).write_text("added")


total = np.zeros(12)
for member in range(4):
    add(total, member)  # fails here
    mark_done(f"member{member}.done")
print(total.sum())
