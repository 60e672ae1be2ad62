#: Wrong answers
#: A function under `functools.cache` is not repeatable, as one that draws a projection or an id,
#: and tasks call it first. Each worker, and the script, then has a value of its own. `--check`
#: finds it. Call the function in the script before the first task.
#: Shows: the script has the tasks' weights: False
# Control: give it any argument, and the script fills the cache first.
import functools
import sys

import numpy as np

import tessel


@functools.cache
def weights():
    return np.random.default_rng().normal(size=8)


@tessel.task
def project(member):
    return float(weights() @ np.full(8, member))


if sys.argv[1:]:
    weights()
results = tessel.sync([project(member) for member in range(1, 5)])
expected = [float(weights() @ np.full(8, member)) for member in range(1, 5)]
print("the script has the tasks' weights:", results == expected)
