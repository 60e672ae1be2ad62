#: Correct scripts that are refused
#: Only tasks have filled a `cached_property`, and the script then changes what it is made from, or
#: its value is small and differs at each fill. The job stops, and the same command then runs those
#: tasks in the script. Use the property once in the script first.
#: Shows: Run the same command again
"""The script changes an object after a task has filled its property with a long list."""

import functools

from tessel import task


class Grid:
    n = 1

    @functools.cached_property
    def weights(self):
        return [k / self.n for k in range(100_000)]


GRID = Grid()


@task
def run(k):
    return GRID.weights[k]


a = run(1)
GRID.n = 4
print(a, run(1))
