"""A cached object numbers the names that it meets, in a private dict."""

import functools
import time

from tessel import sync, task


class Registry:
    def __init__(self):
        self._numbers = {}

    def number(self, name):
        return self._numbers.setdefault(name, len(self._numbers))


@functools.cache
def registry():
    return Registry()


@task
def number(name):
    time.sleep(0.3)
    return registry().number(name)


print(sync([number(name) for name in "abcdefgh"]))
