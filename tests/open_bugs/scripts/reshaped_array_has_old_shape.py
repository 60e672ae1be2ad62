#: Wrong answers
#: An array that a task reshapes in place keeps its old `len` until it is synced. Return a new array.
#: Shows: another stdout: exit status 0
"""A task flattens its array in place, and the script then asks only for its length.

It gets the old one, with no error. It passes with `tessel.sync(series)` first.
"""

import numpy as np

import tessel
from tessel import ReadWrite, task


@task
def flatten(series: ReadWrite[np.ndarray]):
    series.resize(series.size)


def count_months():
    series = np.zeros((2, 12))
    flatten(series)
    return len(series)


print(count_months())
