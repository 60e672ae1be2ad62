#: Wrong answers
#: A task's `load()` leaves the script's dataset in chunks, so later means differ in their last bits. Load it in the script.
#: Shows: another stdout
# needs dask
"""A task calls `load()` on a dataset from `open_mfdataset`. The script's mean then differs. Needs Dask.

Line by line the script's dataset is in memory from then on. Here it stays in chunks, which are summed
in another order. It passes with `compute()` for `load()`.
"""

import numpy as np
import xarray as xr

from tessel import task


@task
def quantile(ds, q):
    return float(ds.load().tas.quantile(q))


rng = np.random.default_rng(0)
for year in range(3):
    tas = rng.normal(288, 10, (365, 4)).astype("f4")
    xr.Dataset({"tas": (("time", "x"), tas)}, {"time": np.arange(365) + 365 * year}).to_netcdf(
        f"y{year}.nc"
    )
ds = xr.open_mfdataset("y*.nc")
print([quantile(ds, q) for q in (0.05, 0.95)])
print(ds.tas.mean("time").values)
