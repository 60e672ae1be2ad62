#: Correct scripts that are refused
#: Tasks are the first to call a cached function, and its value holds a list or an array of your own timings. Nothing tells those from
#: random numbers. Call the function in the script before the first task.
#: Shows: or it is not repeatable
"""The numbers that differ between processes are never read."""

import functools
import time

import numpy as np

from tessel import sync, task


@functools.cache
def emulator():
    began = time.time()
    weights = np.arange(4.0)
    return {"weights": weights, "fit_times": [began, time.time()]}


@task
def predict(forcing):
    return forcing * emulator()["weights"].sum()


print(sync(predict(2)), emulator()["weights"][3])
