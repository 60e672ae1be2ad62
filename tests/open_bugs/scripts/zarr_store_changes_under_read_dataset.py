#: Wrong answers
#: A lazy Zarr dataset that a task has read stays lazy in the script, and later gives a changed store's values. Load it first.
#: Shows: another stdout: exit status 0
"""Line by line, the task's read keeps the values in `old`. It passes with `old.load()` before the call."""

import xarray as xr

from tessel import task


@task
def relax(state):
    return 0.5 * state + 1


xr.Dataset({"T": ("x", [0.0, 4.0])}).to_zarr("restart.zarr", consolidated=False)
old = xr.open_dataset("restart.zarr", engine="zarr", consolidated=False)
relax(old).to_zarr("restart.zarr", mode="w", consolidated=False)
print(old["T"].values)
