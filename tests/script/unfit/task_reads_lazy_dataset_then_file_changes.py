import numpy as np
import xarray as xr

from tessel import task


@task
def relax(field):
    return 0.5 * field + 1


xr.DataArray(np.arange(4.0), dims="x", name="T").to_netcdf("restart.nc")
for leg in range(6):
    with xr.open_dataarray("restart.nc") as old:
        new = relax(old)
    new.to_netcdf("restart.nc")
    change = float(abs(new - old).max())
    print(leg, change)
    if change < 0.2:
        break
print(new.values)
