#: Correct scripts that are refused
#: Tasks change what an `lru_cache` keeps, it has more keys than room, and a call looks up more than once or the
#: function prints. The job stops, and the same command then runs them in the script. Use `functools.cache`.
#: Shows: Run the same command again
"""Tasks add to three arrays, of which a cache keeps two."""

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
