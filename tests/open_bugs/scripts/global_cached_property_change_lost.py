"""Tasks add to an array that a global makes in a cached_property."""

import functools

import numpy as np

from tessel import sync, task


class Config:
    @functools.cached_property
    def counts(self):
        return np.zeros(2)


CONFIG = Config()


@task
def count():
    CONFIG.counts[0] += 1
    return float(CONFIG.counts[0])


print(sync([count() for _ in range(4)]), CONFIG.counts)
