#: Wrong answers
#: Code that keeps an array's address, and no reference to the array, misses a task's write if the address is in disguise or in
#: memory that Tessel does not search, such as a library's own pool. Sync the array first.
#: Shows: another stdout: exit status 0
"""The address is kept as text."""

import ctypes

import numpy as np

from tessel import ReadWrite, task


@task
def step(state: ReadWrite[np.ndarray]):
    state += 1


state = np.zeros(3)
address = hex(state.__array_interface__["data"][0])
step(state)
print(ctypes.c_double.from_address(int(address, 16)).value)
