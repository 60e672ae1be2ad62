"""A task that reads its `Write` array fails, and the script goes on with wrong items."""

import numpy as np

import tessel


@tessel.task
def fill(out: tessel.Write):
    out[:2] = 5
    out *= 2
    raise ValueError


field = np.ones(4)
try:
    fill(field)
except ValueError:
    print("it failed")
print(field)
