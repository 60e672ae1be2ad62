#: Wrong answers
#: A stacked `MultiIndex` loses its name on the way to or from a task. Name the dimension yourself.
#: Shows: another stdout: exit status 0
"""The index of a stacked xarray dimension loses its name as it travels, so arrays made on it get another dimension.

The product below then broadcasts to 4 x 4, and its sum is 100, not 30. It passes if the script does the `stack`.
"""

import numpy as np
import xarray as xr

import tessel


@tessel.task
def by_cell(scale: float) -> xr.DataArray:
    field = xr.DataArray(
        scale * np.array([[1.0, 2.0], [3.0, 4.0]]), coords={"lat": [0, 30], "lon": [0, 90]}
    )
    return field.stack(cell=("lat", "lon"))


cells = tessel.sync(by_cell(1.0))
weights = xr.DataArray([1.0, 2.0, 3.0, 4.0], coords=[cells.indexes["cell"]])
print(weights.dims)
print(float((cells.variable * weights.variable).sum()))
