#: Wrong answers
#: A doubtful value is printed after 5 s, though the run is then refused. Distrust a refused run's last lines.
#: Varies: only a sleep orders it.
#: Shows: `model` also holds
"""A task adds to an array that another returned from a dict. The script prints the dict's stale sum, and is refused later.

It passes, by a refusal with nothing printed, if the script's own work takes under 5 s (`--args control`).
"""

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
