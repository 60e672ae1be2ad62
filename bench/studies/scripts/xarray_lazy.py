"""As a Dask user writes it: open SIZE members of make_archive.py's files lazily, and fill Zarr regions."""

import hashlib
import sys

import dask.array as da
import xarray as xr
from tessel import task


@task
def heat(tas, member, seed):
    months = tas.load(scheduler="synchronous").groupby("time.month")
    hot = (months - months.mean()).quantile(0.9 + seed % 10 / 200, "time")
    region = xr.Dataset({"hot": (("member", "lat", "lon"), hot.values[None])})
    region.to_zarr("heat.zarr", region={"member": slice(member, member + 1)}, consolidated=False)


def one_member(seed, member):
    heat(xr.open_mfdataset(f"archive/tas_m{member:02}_*.nc").tas, member, seed)


def prepare(size):
    empty = xr.Dataset(
        {"hot": (("member", "lat", "lon"), da.zeros((size, 120, 240), chunks=(1, 120, 240)))}
    )
    empty.to_zarr("heat.zarr", mode="w", compute=False, consolidated=False)


def report():
    hot = xr.open_zarr("heat.zarr", chunks=None, consolidated=False).hot.values
    print(hashlib.sha256(hot.tobytes()).hexdigest()[:16])


if __name__ == "__main__":
    size, seed = map(int, sys.argv[1:3])
    prepare(size)
    for member in range(size):
        one_member(seed, member)
    report()
