"""A task adds a DataArray to an Accumulate array, and returns the sum."""

import numpy as np
import xarray as xr

from tessel import Accumulate, task


@task
def add(total: Accumulate[np.ndarray], field):
    total += field * 2
    return total


print(type(add(np.zeros(3), xr.DataArray(np.arange(3.0)))).__name__)
