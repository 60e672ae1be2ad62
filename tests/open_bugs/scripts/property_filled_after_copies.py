#: Correct scripts that are refused
#: In a loop, a library copies an object, or the script reads an attribute that its pickle leaves out, and
#: only a later call fills that attribute or a `cached_property`. The job stops, and the same command then
#: runs those tasks in the script. Fill it in the script first.
#: Shows: Run the same command again
"""Only the second call uses the property."""

import copy
import functools
import time

from tessel import task


class Grid:
    @functools.cached_property
    def weight(self):
        return 0.5


@task
def run(grid, member):
    time.sleep(2)
    return member and grid.weight


grid = Grid()
print([(run(grid, member), vars(copy.copy(grid))) for member in (0, 2)])
