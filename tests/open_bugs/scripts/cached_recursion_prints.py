#: Correct scripts that are refused
#: A cached function that calls itself prints in two tasks. Print outside it, or call it in the
#: script first.
#: Shows: calls itself and prints
"""A cached recursion prints at each level."""

import functools

from tessel import task


@functools.cache
def total(n):
    print("level", n)
    return n + total(n - 1) if n else 0


@task
def run(n):
    return total(n)


print(run(2), run(3))
