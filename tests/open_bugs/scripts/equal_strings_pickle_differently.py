#: Wrong answers
#: Equal immutable values may be one object line by line and two here, or the reverse. A pickle's bytes can show that, though
#: not what it holds: for values that tasks compute, two equal arguments, tuples that hold other objects, and the insides of
#: libraries' objects. So can `is` at a plain prompt. A NaN is split if a library keeps it, or a `cached_property`, a
#: recursion's inner level, or an `lru_cache` with arguments and at most 32 entries. In another cache it is taken for the
#: one before an eviction or `cache_clear`.
#: That also shows in a container's `in`, `count` and `==`. Compare values, and use `isnan`.
#: Shows: another stdout: exit status 0
"""A small cache keeps a NaN. Three tasks keep a tuple of paths."""

import functools
import pickle
from pathlib import Path

from tessel import sync, task


@functools.lru_cache(maxsize=1)
def defaults(kind):
    return {"fill": float("nan")}


@task
def fill(kind):
    return defaults(kind)["fill"]


@task
def wrap(item):
    return [item]


folders = Path("input"), Path("output")
print(len(set(sync([fill(0) for _ in range(4)]))))
print(len(pickle.dumps(sync([wrap(folders) for _ in range(3)]))))
