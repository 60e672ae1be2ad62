#: Wrong answers
#: The script's entries of a `functools.cache` are made again in tasks, and print again, unless
#: their arguments are constants or, for the newest eight, small objects of yours with no `__eq__`.
#: Only 256 of a recursive function's travel.
#: Shows: another stdout: exit status 0
"""The script fills a cache for more objects than travel."""

import functools

from tessel import task


class Grid:
    pass


@functools.cache
def weights(grid):
    print("computing")
    return 1


@task
def run(grid):
    return weights(grid)


grids = [Grid() for _ in range(12)]
print([weights(grid) for grid in grids])
print([run(grid) for grid in grids])
