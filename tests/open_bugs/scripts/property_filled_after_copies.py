#: Correct scripts that are refused
#: In a loop, a library copies an object, or the script reads an attribute that its pickle leaves out, and
#: only a later call fills that attribute or a `cached_property`. The job stops, and the same command then
#: runs those tasks in the script. Fill it in the script first.
#: Shows: Run the same command again
"""Only the second call uses the property."""

import copy
import functools
import os
import time

from tessel import task, untracked

SCRIPT, GO = os.getpid(), untracked(os.path.abspath("go"))


class Grid:
    @functools.cached_property
    def weight(self):
        return 0.5


@task
def run(grid, member):
    while member and os.getpid() != SCRIPT and not os.path.exists(GO):
        time.sleep(0.01)
    return member and grid.weight


grid = Grid()
results = [(run(grid, member), vars(copy.copy(grid))) for member in (0, 2)]
os.mkdir(GO)
print(results)
