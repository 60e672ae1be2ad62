"""`a += 1` adds no memory. The argument `control` only reads the array."""

import sys
import time

import numpy as np

import tessel


@tessel.task(memory="100MB")
def step(a: tessel.ReadWrite, changes):
    if changes:
        a += 1
    total = a.sum()
    time.sleep(1)
    return total


print(step(np.ones(20_000_000), not sys.argv[1:]))
