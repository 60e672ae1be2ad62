import time

import numba
import numpy as np

from tessel import sync, task

PARAMETERS = np.array([0.0])


@numba.njit
def kernel(x):
    return x * PARAMETERS[0]


@task
def run():
    time.sleep(0.5)
    return kernel(1.0)


results = []
for member in range(8):
    PARAMETERS[0] = member + 1
    results.append(run())
print(sync(results))
