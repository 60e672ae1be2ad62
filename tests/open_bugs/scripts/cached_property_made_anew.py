#: Wrong answers
#: A `cached_property` that only tasks have filled is made anew after the script changes its object. Use it
#: once in the script first.
#: Shows: another stdout: exit status 0
"""The script changes an object after a task has filled its property."""

import functools

from tessel import task


class Grid:
    n = 1

    @functools.cached_property
    def weights(self):
        return 1 / self.n


GRID = Grid()


@task
def run(k):
    return GRID.weights * k


a = run(1)
GRID.n = 4
print(a, run(1), GRID.weights)
