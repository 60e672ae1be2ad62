#: Wrong answers
#: A `cached_property` that only reading tasks have filled is made anew once a task writes its
#: object. Use it once in the script first, or in the task that makes the object.
#: Shows: another stdout: exit status 0
"""A task changes an object after another has filled its property."""

import functools

from tessel import ReadWrite, task


class Grid:
    n = 1

    @functools.cached_property
    def weights(self):
        return 1 / self.n


@task
def run(grid):
    return grid.weights


@task
def refine(grid: ReadWrite):
    grid.n = 4


grid = Grid()
first = run(grid)
refine(grid)
print(first, run(grid))
