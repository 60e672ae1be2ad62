#: Hangs, crashes, stopped jobs and slowness
#: A large array from a task cannot be resized in place. Copy it first.
#: Shows: does not own its data
"""The script resizes a task's result in place.

NumPy says that it does not own its data. It passes with 3 items in place of 30000.
"""

import numpy as np

import tessel
from tessel import task


@task
def series():
    return np.ones(30000)


tas = tessel.sync(series())
tas.resize(len(tas) + 1, refcheck=False)
print(tas.shape)
