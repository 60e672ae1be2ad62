#: Hangs, crashes, stopped jobs and slowness
#: A task fails on a polars frame that the script made from NumPy arrays. Make it in a task.
#: Shows: no attribute 'to_numpy'
"""Once the script has made a polars frame from a NumPy array, a task fails with an `AttributeError`. 0.3.2 ran it.

It passes with `readings.tolist()`.
"""

import numpy as np
import polars as pl

import tessel


@tessel.task
def total(table: pl.DataFrame) -> float:
    return table["rain"].sum()


readings = np.array([[0.5, 11.0], [2.0, 9.5], [0.0, 14.0]])
print(total(pl.DataFrame(readings, schema=["rain", "temperature"], orient="row")))
