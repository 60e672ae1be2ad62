"""A cached function whose argument is not a constant prints. The script fills the cache, and tasks call it."""

import functools

from tessel import sync, task


class Grid:
    points = 4


@functools.cache
def weights(grid):
    print("computing weights")
    return 1 / grid.points


@task
def run(member):
    return weights(GRID) * member


GRID = Grid()
weights(GRID)
print(sync([run(member) for member in range(4)]))
