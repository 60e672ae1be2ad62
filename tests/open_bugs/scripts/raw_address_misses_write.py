"""The script reads an array through an address that it took before a task wrote it."""

import ctypes

import numpy as np

from tessel import ReadWrite, task


@task
def step(state: ReadWrite[np.ndarray]):
    state += 1


state = np.zeros(1)
address = state.ctypes.data
step(state)
print(ctypes.c_double.from_address(address).value)
