#: Correct scripts that are refused
#: A written argument whose `__getstate__` returns only a slice of its array.
#: Shows: its pickle has only a view
"""A written object pickles only a slice of its array."""

import numpy as np

from tessel import ReadWrite, task


class Series:
    def __init__(self):
        self.data = np.zeros(6)

    def __getstate__(self):
        return {"data": self.data[:3]}


@task
def step(series: ReadWrite):
    series.data += 1


series = Series()
step(series)
print(series.data)
