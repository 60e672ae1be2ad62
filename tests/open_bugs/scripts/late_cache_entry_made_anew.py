#: Wrong answers
#: An entry that a task has put in a cache is made anew after a global that it reads has changed, if
#: the function calls itself or the entry is past a worker's first 32. Call `cache_clear()` after the change.
#: Shows: another stdout: exit status 0
"""The script changes a global after a task has filled 40 entries from it."""

import functools

from tessel import task

SCALE = 1


@functools.cache
def level(number):
    return number * SCALE


@task
def run(first):
    return sum(map(level, range(first, 40)))


before = run(0)
SCALE = 2
print(before, run(39))
