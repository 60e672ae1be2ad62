#: Wrong answers
#: A task sets items, with `=`, of an array that a global makes in a `cached_property`: the change is lost.
#: Shows: another stdout: exit status 0
"""Tasks set the items of an array that a global makes in a cached_property."""

import functools

import numpy as np

from tessel import sync, task


class Config:
    @functools.cached_property
    def means(self):
        return np.zeros(4)


CONFIG = Config()


@task
def run(member):
    CONFIG.means[member] = 287.0 + member


sync([run(member) for member in range(4)])
print(CONFIG.means)
