#: Wrong answers
#: Equal immutable values may be one object line by line and several here, or the reverse. That shows in `is`, `id` and
#: a pickle's bytes, though not in what it holds. If your own code pickles or uses `is`, strings, dates and tuples of
#: constants are followed, but only among the first 256 parts of a call or result, and not through libraries' objects,
#: mutable globals or written arguments. A NaN is split only if a library or a cache keeps it, which also shows in a
#: container's `in`, `count` and `==`. Compare values, and use `isnan`.
#: Shows: another stdout: exit status 0
"""A task computes a string, three others keep it, and a library stores them."""

import functools
import io

import numpy as np

from tessel import sync, task


@task
def wrap(item):
    return [item]


@task
def label(number):
    return f"ssp{number}"


@functools.cache
def defaults():
    return {"fill": float("nan")}


@task
def fill():
    return defaults()["fill"]


name, file = label(245), io.BytesIO()
np.save(file, {"names": sync([wrap(name) for _ in range(3)])})
print(file.tell(), len(set(sync([fill() for _ in range(3)]))))
