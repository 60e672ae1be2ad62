"""A task adds to an accumulator and returns it."""

import numpy as np

from tessel import Accumulate, task


@task
def add(total: Accumulate, k):
    total += np.sqrt(k)
    return total


total = np.zeros(3)
for k in range(3):
    total = add(total, k)
print(total)
