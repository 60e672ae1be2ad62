#: Correct scripts that are refused
#: `x += load(); return x` on an `Accumulate` array, if `load` gives a `DataArray`. Declare it `ReadWrite`.
#: Shows: adds a DataArray to an Accumulate array
"""A task adds a DataArray that a helper makes to an Accumulate array, and returns the sum."""

import numpy as np
import xarray as xr

from tessel import Accumulate, task


def load():
    return xr.DataArray(np.arange(3.0))


@task
def add(total: Accumulate[np.ndarray]):
    total += load()
    return total


print(type(add(np.zeros(3))).__name__)
