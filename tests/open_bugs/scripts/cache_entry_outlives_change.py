#: Correct scripts that are refused
#: Tasks have filled a cache, and the script then changes what the function reads, and relies on the old
#: entries. For a recursion, or past 1,024 entries in a task, any later fill is refused. Call
#: `cache_clear()` after the change, or fill the entries in the script.
#: Shows: an earlier task filled the cache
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
