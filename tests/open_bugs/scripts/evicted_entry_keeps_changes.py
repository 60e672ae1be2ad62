#: Wrong answers
#: Tasks change a value that an `lru_cache` keeps, and the cache then overflows: the entry that should
#: have been dropped keeps its changes. Use `functools.cache`, or change a copy.
#: Shows: another stdout: exit status 0
"""Three sizes go through a cache of two. 0.3.2 refused this."""

import functools

import numpy as np

from tessel import task


@functools.lru_cache(maxsize=2)
def grid(size):
    return np.zeros(size)


@task
def add(size):
    values = grid(size)
    values += 1
    return values.sum()


print([float(add(size)) for size in (2, 3, 2, 4, 2, 3, 3)])
