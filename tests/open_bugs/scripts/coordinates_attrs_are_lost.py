#: Wrong answers
#: A task's change to a coordinate's attributes in `ds[name]` does not reach `ds`. Pass the dataset.
#: Shows: another stdout: exit status 0
"""A task labels the latitudes of a variable of a dataset, which shares that coordinate with it.

The dataset never gets the label or the encoding. It passes with `label(ds)`.
"""

import xarray as xr

from tessel import ReadWrite, task


@task
def label(field: ReadWrite[xr.DataArray]):
    field["lat"].attrs["units"] = "degrees_north"
    field["lat"].encoding["dtype"] = "float32"


ds = xr.Dataset({"tas": ("lat", [287.0, 289.0])}, coords={"lat": [10.0, 20.0]})
label(ds["tas"])
print(ds["tas"]["lat"].attrs, ds["lat"].encoding)
