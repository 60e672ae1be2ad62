#: Wrong answers
#: Tasks fill a cache, with your own object as its key: each repeats what it prints.
#: Shows: another stdout: exit status 0
"""Tasks call a cached function that prints, with the script's own object as its key."""

import functools

from tessel import sync, task


class Grid:
    points = 4


@functools.cache
def weights(grid):
    print("computing weights")
    return 1 / grid.points


@task
def run(grid, member):
    return weights(grid) * member


grid = Grid()
print(sync([run(grid, member) for member in range(4)]))
