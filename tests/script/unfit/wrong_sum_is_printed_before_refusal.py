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
