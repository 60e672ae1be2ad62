"""After a task has written a model, a pool of threads only reads it."""

import time
from concurrent.futures import ThreadPoolExecutor

from tessel import ReadWrite, task


class Grid:
    def __init__(self):
        self.year = 0

    def __setstate__(self, state):
        time.sleep(0.3)  # Such as building an index again.
        vars(self).update(state)


@task
def step(grid: ReadWrite[Grid]):
    grid.year += 1


def report(station):
    time.sleep(0.1 * station)
    return getattr(grid, "year", None)


grid = Grid()
step(grid)
with ThreadPoolExecutor(30) as pool:
    print(set(pool.map(report, range(30))))
