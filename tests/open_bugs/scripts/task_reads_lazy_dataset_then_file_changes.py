#: Correct scripts that are refused
#: The script reads a lazy dataset that a task was given, after its file has changed. Load it before the call.
#: Shows: may have loaded a lazy dataset
"""A restart loop stops at once, on a wrong field: `old` shows the new file's values.

Line by line, the task's first use loads `old`, and xarray keeps the values in it. Here only the
worker's copy is loaded. It passes with `old.load()` before the call.
"""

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
