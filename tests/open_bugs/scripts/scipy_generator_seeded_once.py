#: Correct scripts that are refused
#: Tasks that draw from NumPy's or SciPy's global generator, seeded once by the script.
#: Shows: draws from a library's `random_state`
"""The script seeds a SciPy distribution by assigning its random_state, and tasks draw from it."""

import time

import numpy as np
from scipy import stats

from tessel import sync, task


@task
def perturbation(member):
    time.sleep(0.3)
    return float(stats.norm.rvs())


stats.norm.random_state = np.random.default_rng(1)
print(sync([perturbation(member) for member in range(8)]))
