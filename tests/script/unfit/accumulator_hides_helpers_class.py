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
