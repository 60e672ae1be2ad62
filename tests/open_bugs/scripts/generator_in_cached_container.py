#: Correct scripts that are refused
#: Tasks that draw from a generator inside a container that a `cached_property` makes. Use `ReadWrite`.
#: Shows: changed its argument `model`
"""A model keeps its generators in a dict that a `cached_property` makes, and tasks draw from one."""

import functools

import numpy as np

from tessel import task


class Model:
    @functools.cached_property
    def streams(self):
        return {"rain": np.random.default_rng(1)}


@task
def draw(model):
    return model.streams["rain"].integers(100)


model = Model()
print([int(draw(model)) for _ in range(3)])
