import numpy as np
import xarray as xr

import tessel
from tessel import ReadWrite, task


@task
def load():
    return xr.DataArray(np.array([263.0, 298.0, 300.0]), coords={"lat": [-70, -10, 10]})


@task
def tropics(field):
    return field.sel(lat=slice(-30, 30))


@task
def to_celsius(field: ReadWrite[xr.DataArray]):
    field -= 273


field = load()
region = tropics(field)
to_celsius(field)
print(region.values)
