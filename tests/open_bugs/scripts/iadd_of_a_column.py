"""A task adds a frame's column to an array, and returns the array."""

import numpy as np
import pandas as pd

from tessel import ReadWrite, task


@task
def add_rain(total: ReadWrite, frame):
    total += frame["rain"]
    return total


total = np.zeros(3)
result = add_rain(total, pd.DataFrame({"rain": [1.0, 2.0, 3.0]}))
print(float(result.sum()), total)
