#: Wrong answers
#: In a task that only reads two overlapping arrays, `np.shares_memory` says that they are apart. Ask it in the script.
#: Shows: another stdout: exit status 0
import numpy as np

import tessel


@tessel.task
def overlap(whole, part):
    return np.shares_memory(whole, part)


grid = np.zeros(10_000)
print(overlap(grid, grid[2:]))
