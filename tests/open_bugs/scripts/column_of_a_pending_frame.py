"""A task adds a column of another task's frame to its written array, and returns the array."""

import numpy as np
import pandas as pd

from tessel import ReadWrite, task


@task
def load():
    return pd.DataFrame({"rain": [1.0, 2.0, 3.0]})


@task
def add_rain(total: ReadWrite[np.ndarray], frame):
    total += frame["rain"]
    return total


print(float(add_rain(np.zeros(3), load()).sum()))
