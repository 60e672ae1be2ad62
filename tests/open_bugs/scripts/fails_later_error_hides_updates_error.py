#: Wrong answers
#: A later task's error is raised in place of that of an `Accumulate`'s update. Declare it `ReadWrite`.
#: Varies: the two errors race.
#: Shows: KeyError: 1
"""An update of an accumulator raises, and so does a later task.

The run prints what the later tasks printed, and ends with the later error. It passes with `ReadWrite`.
"""

import numpy as np

import tessel
from tessel import Accumulate, ReadWrite, task


@task
def add(total: Accumulate[np.ndarray], field):
    total += field


@task
def report(member):
    print("member", member)
    if member == 1:
        raise KeyError(member)


total = np.zeros(12)
add(total, np.ones(11))  # fails here
report(0)
report(1)
tessel.barrier()
