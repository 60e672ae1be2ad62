"""Write the input of xarray_pipeline.py and cdo_chain.py: MEMBERS x 4 years of daily fields, 42 MB each."""

import sys
from pathlib import Path

import numpy as np
import xarray as xr

members, seed = map(int, sys.argv[1:3])
lat, lon = np.arange(-89.25, 90, 1.5), np.arange(0, 360, 1.5)
Path("archive").mkdir(exist_ok=True)
for member in range(members):
    for year in range(2001, 2005):
        random = np.random.default_rng([seed, member, year])
        time = xr.date_range(f"{year}-01-01", periods=365, calendar="noleap", use_cftime=True)
        season = (
            np.cos(2 * np.pi * np.arange(365) / 365)[:, None, None]
            * np.sin(np.radians(lat))[:, None]
        )
        mean = (250 + 50 * np.cos(np.radians(lat))[:, None] - 15 * season).astype("f4")
        tas = mean + 3 * random.standard_normal((365, lat.size, lon.size), dtype="f4")
        coords = {
            "time": time,
            "lat": ("lat", lat, {"units": "degrees_north"}),
            "lon": ("lon", lon, {"units": "degrees_east"}),
        }
        data = xr.Dataset({"tas": (("time", "lat", "lon"), tas, {"units": "K"})}, coords)
        data.to_netcdf(f"archive/tas_m{member:02}_{year}.nc")
