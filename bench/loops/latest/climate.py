"""Climate modeller: 32 members of 12 years with a netCDF restart; global mean printed each year.

Work 1923 s, critical path 68 s, achievable on 32 slots 68.5 s.
"""

import os, time
import numpy as np, xarray as xr
from tessel import task, ReadWriteFile, WriteFile

SCALE = float(os.environ.get("SCALE", "1"))
lat = np.linspace(-85, 85, 18)


@task
def run_year(restart: ReadWriteFile, history: WriteFile, co2: float):
    ds = xr.load_dataset(restart)
    rng = np.random.default_rng([int(ds.member), int(ds.year)])
    time.sleep(rng.uniform(3, 7) * SCALE)
    tas = ds.tas.values + rng.normal(0.002 * (co2 - 280), 0.3, (12, 18, 36)).cumsum(0) / 12
    xr.Dataset({"tas": (("month", "lat", "lon"), tas)}, coords={"lat": lat}).to_netcdf(history)
    ds["tas"].values[:] = tas[-1]
    ds.attrs["year"] += 1
    ds.to_netcdf(restart)


weights = xr.DataArray(np.cos(np.deg2rad(lat)), dims="lat", coords={"lat": lat})
table = np.zeros((32, 12))
for m in range(32):
    case = f"r{m + 1}i1p1"
    os.makedirs(case, exist_ok=True)
    xr.Dataset(
        {"tas": (("lat", "lon"), np.full((18, 36), 287.0))}, attrs={"member": m, "year": 2000}
    ).to_netcdf(f"{case}/restart.nc")
    for y in range(12):
        hist = f"{case}/tas_{2000 + y}.nc"
        run_year(f"{case}/restart.nc", hist, 370 + 2.1 * y)
        with xr.open_dataset(hist) as ds:
            table[m, y] = float(ds.tas.weighted(weights).mean())
        print(f"{case} {2000 + y} {table[m, y]:.3f} K")
np.savetxt("gmst.txt", table)
