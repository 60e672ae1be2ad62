#: Wrong answers
#: A library misses a task's write to an array if it keeps the address only in disguise, or in memory that is not a small block of
#: `malloc`'s, as Numba's typed lists do. Sync the array first.
#: Shows: another stdout: exit status 0
"""A typed list has an array's address in memory that the search does not follow."""

import numba.typed
import numpy as np

from tessel import ReadWrite, task


@task
def step(state: ReadWrite[np.ndarray]):
    state += 1


state = np.zeros(3)
states = numba.typed.List([state])
step(state)
print(numba.njit(lambda states: states[0].sum())(states))
