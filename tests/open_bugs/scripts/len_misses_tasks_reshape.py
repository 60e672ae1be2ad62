#: Wrong answers
#: `len` and `shape` miss a task's reshaping of an array in place, if only tasks go on to use it. Return a new array.
#: Shows: another stdout: exit status 0
"""A task gives its `ReadWrite` array another shape. The script's `len` of it is the old one, and the run ends with 0.

It passes with `tessel.sync(field)` after `read_record(...)`.
"""

import numpy as np

import tessel
from tessel import ReadWrite, task


@task
def read_record(field: ReadWrite[np.ndarray], member: int) -> None:
    field[:] = np.arange(12) + member
    field.shape = 3, 4


@task
def total(field: np.ndarray) -> float:
    return float(field.sum())


for member in range(3):
    field = np.zeros(12)
    read_record(field, member)
    print("mean of the rows' sums:", total(field) / len(field))
