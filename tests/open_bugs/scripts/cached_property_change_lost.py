"""Tasks add to an array that a read argument makes in a cached_property."""

import functools

import numpy as np

from tessel import sync, task


class Config:
    @functools.cached_property
    def counts(self):
        return np.zeros(2)


@task
def count(config):
    config.counts[0] += 1
    return float(config.counts[0])


config = Config()
print(sync([count(config) for _ in range(4)]), config.counts)
