#: Correct scripts that are refused
#: A cached work array that each task overwrites.
#: Shows: that the cache of workspace keeps
"""Tasks reuse a work array from a cache, and overwrite it whole before they read it."""

import functools

import numpy as np

from tessel import task


@functools.cache
def workspace(n):
    return np.zeros(n)


@task
def energy(k):
    work = workspace(100)
    np.multiply(np.arange(100.0), k, out=work)
    return float(work.sum())


print([energy(k) for k in range(1, 5)])
