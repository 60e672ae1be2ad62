#: Wrong answers
#: A NaN object is split if a `cached_property` keeps it, or a recursion's inner level, or an `lru_cache` with arguments and
#: at most 32 entries. In another cache it is taken for the one before an eviction or `cache_clear`. That shows in a
#: container's `in`, `count` and `==`. A tuple that holds more than numbers and strings comes back as a copy, which shows in
#: a pickle's bytes. At a plain prompt, `is` on equal values can be wrong. Compare values, and use `isnan`.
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
