#: Correct scripts that are refused
#: A function under `functools.cache` draws an array, and tasks call it first. Call it in the script before the first task.
#: Shows: or it is not repeatable
"""The task and the script each fill the cache, with other numbers."""

import functools

import numpy as np

from tessel import task


@functools.cache
def weights():
    return np.random.default_rng().normal(size=8)


@task
def total():
    return weights().sum()


print(total() == weights().sum())
