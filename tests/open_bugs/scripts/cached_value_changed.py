#: Correct scripts that are refused
#: A task that changes what a `functools.cache` keeps.
#: Shows: a random generator that the cache of seeds keeps
"""Tasks change what a functools.cache keeps: they spawn their seeds from one cached SeedSequence."""

import functools
import time

import numpy as np

from tessel import sync, task


@functools.cache
def seeds():
    return np.random.SeedSequence(1)


@task
def perturbation(member):
    time.sleep(0.3)
    return np.random.default_rng(seeds().spawn(1)[0]).normal()


print(sync([perturbation(member) for member in range(8)]))
