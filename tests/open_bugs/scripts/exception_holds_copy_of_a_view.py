#: Wrong answers
#: A task's exception holds copies of its read arguments and of views, so a handler's repair is lost. Repair the argument.
#: Shows: another stdout: exit status 0
"""A task's exception holds a view of the array that it was writing, and the handler repairs that.

The exception has a copy, so the repair is lost. It passes if the handler repairs `state`.
"""

import numpy as np

from tessel import ReadWrite, task


class BlewUp(Exception):
    def __init__(self, field):
        self.field = field


@task
def step(state: ReadWrite[np.ndarray]):
    state *= 10
    if state.max() > 500:
        raise BlewUp(state[:])


state = np.ones(2)
for year in range(4):
    try:
        step(state)
    except BlewUp as error:
        error.field[:] = 1
print(state)
