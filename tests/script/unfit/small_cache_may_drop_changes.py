import functools

import numpy as np

from tessel import task


@functools.lru_cache(maxsize=2)
def grid(n):
    return np.zeros(n)


@task
def add(n):
    grid(n)[0] += 1
    return grid(n).sum()


print([add(n) for n in (2, 3, 4, 2)])
