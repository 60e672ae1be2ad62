#: Wrong answers
#: A task's exception holds copies of views other than plain NumPy ones, so a handler's repair is lost. Repair the original.
#: Shows: another stdout: exit status 0
"""It passes with a plain array."""

import numpy as np

from tessel import task


@task
def step(grid):
    raise ValueError(grid[1:])


grid = np.ma.zeros(2)
try:
    step(grid)
except ValueError as error:
    error.args[0][0] = 4
print(grid)
