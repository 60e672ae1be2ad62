"""Regrid SIZE members of make_archive.py's files, and write climatologies and their mean to Zarr."""

import hashlib
import sys
from pathlib import Path

import numpy as np
import xarray as xr
from tessel import ReadFile, WriteDir, WriteFile, task

YEARS = range(2001, 2005)


@task
def regrid(source: ReadFile, target: WriteFile, shift):
    with xr.open_dataset(source) as data:
        lat, lon = np.arange(-87.5, 88, 2.5), np.arange(1, 358, 2.5) + shift
        smooth = data.tas.rolling(time=5, center=True, min_periods=1).mean()
        coarse = smooth.interp(lat=lat, lon=lon).astype("f4")
        coarse.to_dataset(name="tas").to_netcdf(
            target, encoding={"tas": {"zlib": True, "complevel": 4}}
        )


@task
def climatology(sources: list[ReadFile]):
    tas = xr.concat([xr.load_dataset(path).tas for path in sources], "time")
    months = tas.groupby("time.month")
    mean = months.mean()
    hot = (months - mean).quantile(0.95, "time").drop_vars("quantile")
    return xr.Dataset({"mean": mean, "hot": hot})


@task
def publish(climatologies, store: WriteDir):
    members = xr.concat(climatologies, "member")
    members["ensemble_mean"] = members["mean"].mean("member")
    members.to_zarr(store, mode="w", consolidated=False)


def paths(member, year):
    return f"archive/tas_m{member:02}_{year}.nc", f"regridded/tas_m{member:02}_{year}.nc"


def report():
    result = xr.open_zarr("ensemble.zarr", consolidated=False).load()
    print("Global mean:", round(float(result.ensemble_mean.mean()), 3))
    print(
        hashlib.sha256(
            result.ensemble_mean.values.tobytes() + result.hot.values.tobytes()
        ).hexdigest()[:16]
    )


if __name__ == "__main__":
    size, seed = map(int, sys.argv[1:3])
    Path("regridded").mkdir(exist_ok=True)
    climatologies = []
    for member in range(size):
        for year in YEARS:
            regrid(*paths(member, year), seed % 10 / 20)
        climatologies.append(climatology([paths(member, year)[1] for year in YEARS]))
    publish(climatologies, "ensemble.zarr")
    report()
