#: Correct scripts that are refused
#: Tasks that draw from Numba's generator, seeded once by the script.
#: Shows: global generator of numpy.random in Numba
"""A Numba kernel draws from Numba's generator, seeded once."""

import numba
import numpy as np

from tessel import task


@numba.njit
def seed(n):
    np.random.seed(n)


@numba.njit
def noise():
    return np.random.normal()


@task
def member(k):
    return round(noise(), 4)


seed(1)
print([member(k) for k in range(4)])
