#: Correct scripts that are refused
#: `x += y; return x` called twice on a task's result, if the script keeps both names.
#: Shows: one of the two was changed
"""A task makes a state. Another adds to it and returns it, and is called twice."""

import numpy as np

from tessel import ReadWrite, task


@task
def spin_up():
    return np.zeros(2)


@task
def step(x: ReadWrite, forcing):
    x += forcing
    return x


start = spin_up()
state = step(start, 2)
step(state, 3)
print(start, state)
