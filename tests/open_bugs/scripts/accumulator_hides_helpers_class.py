#: Wrong answers
#: `x += load(); return x` on an `Accumulate` array gives the array, where a `DataArray` from `load` would make
#: it a `DataArray`.
#: Shows: another stdout: exit status 0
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
