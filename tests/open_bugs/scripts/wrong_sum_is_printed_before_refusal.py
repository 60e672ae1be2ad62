#: Correct scripts that are refused
#: Tasks add to an array that another returned from a dict, and the script reads the dict's. Return a copy.
#: Varies: only a sleep orders it.
#: Shows: `model` also holds
"""A task adds to an array that another returned from a dict. The script's print of the dict's sum is withheld, and it is refused."""

import sys
import time

import numpy as np

from tessel import Accumulate, sync, task


@task
def surface(model):
    return model["field"]


@task
def add(total: Accumulate[np.ndarray], amount):
    total += amount


model = {"field": np.zeros(3)}
total = surface(model)
add(total, 1.0)
print("sum", model["field"].sum(), flush=True)
time.sleep(0 if sys.argv[1:] else 12)
print(sync(total))
