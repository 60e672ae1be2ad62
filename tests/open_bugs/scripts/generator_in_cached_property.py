"""A config makes its generator in a cached_property, and each member draws from it."""

import functools

import numpy as np

from tessel import sync, task


class Config:
    seed = 1

    @functools.cached_property
    def rng(self):
        return np.random.default_rng(self.seed)


@task
def perturbation(config):
    return config.rng.normal()


config = Config()
print(sync([perturbation(config) for _ in range(4)]))
