#: Correct scripts that are refused
#: `sum` of a generator that refills a buffer, if its tasks return views of that. Return copies.
#: Shows: which a generator changes
"""A generator refills one buffer, and a task returns a slice of it. `sum` adds the slices."""

import numpy as np

import tessel
from tessel import task


@task
def tropics(field):
    return field[1:3]


def years():
    buffer = np.zeros(4)
    for year in range(3):
        buffer[:] = year
        yield tropics(buffer)


print(sum(years()))
