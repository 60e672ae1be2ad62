#: Wrong answers
#: `sum` runs ahead in a generator that refills a buffer, so tasks' views of it have the last contents. Return copies.
#: Shows: another stdout: exit status 0
"""A generator refills one buffer, and a task returns a slice of it. `sum` adds the slices.

Line by line each is added before the next refill. Here all have the last contents, with no refusal.
It passes with `yield tessel.sync(tropics(buffer))`.
"""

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
