#: Wrong answers
#: A `cached_property` that only tasks have filled still counts as filled if a library empties it,
#: or a reading task that does not then use it. `vars` lists it, its next fill prints nothing, and
#: an array that tasks change keeps its cells. Empty it in the script, with `del`.
#: Shows: another stdout: exit status 0
"""One task fills a property, and another empties it."""

import functools

from tessel import task


class Grid:
    n = 1

    @functools.cached_property
    def weights(self):
        return 1 / self.n


@task
def run(grid):
    return grid.weights


@task
def reset(grid):
    vars(grid).pop("weights", None)


grid = Grid()
first = run(grid)
reset(grid)
print(first, sorted(vars(grid)))
