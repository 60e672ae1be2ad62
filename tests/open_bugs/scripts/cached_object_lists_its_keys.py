#: Wrong answers
#: A cached object lists what tasks have put in its private dict: each worker lists only its own.
#: Shows: another stdout: exit status 0
"""A cached object notes the names that it meets in a private dict, and lists them."""

import functools
import time

from tessel import sync, task


class Registry:
    def __init__(self):
        self._seen = {}

    def meet(self, name):
        self._seen[name] = name.upper()
        return sorted(self._seen)


@functools.cache
def registry():
    return Registry()


@task
def meet(name):
    time.sleep(0.3)
    return registry().meet(name)


print(sync([meet(name) for name in "abcdefgh"]))
