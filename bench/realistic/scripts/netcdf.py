"""Fetch each model's raw years, regrid them, and pack a Zarr store for each model."""

import csv
import logging
import os
import sys
import tempfile
import time
from pathlib import Path

import netCDF4
import numpy as np
import standin
import xarray as xr

from tessel import ReadDir, ReadFile, WriteDir, WriteFile, task

args = standin.options()
logging.basicConfig(
    level=logging.INFO,
    format="%(levelname)s %(message)s",
    handlers=[logging.StreamHandler(sys.stdout), logging.FileHandler("pipeline.log")],
)
log = logging.getLogger("pipeline")
NLAT, NLON = 12, 24


@task
def fetch(model: int, year: int, refinement: int, raw: WriteFile) -> None:
    time.sleep(standin.seconds(args, 0.5, model, f"fetch {year}"))
    rng = np.random.default_rng([args.seed, model, year])
    lat = np.linspace(-88, 88, NLAT * refinement)
    tas = rng.normal(0, 2, (12, len(lat), NLON * refinement))
    tas += 250 + 48 * np.cos(np.radians(lat))[:, None] + 0.03 * (year - 1990)
    with netCDF4.Dataset(raw, "w") as nc:
        nc.source_id = f"MB-{model:03d}"
        for name, length in zip(("month", "lat", "lon"), tas.shape, strict=True):
            nc.createDimension(name, length)
        nc.createVariable("lat", "f8", ("lat",))[:] = lat
        variable = nc.createVariable("tas", "f4", ("month", "lat", "lon"), fill_value=1e20)
        variable.units = "K"
        variable[:] = np.ma.masked_where(rng.random(tas.shape) < 0.01, tas)


@task
def regrid(model: int, year: int, raw: ReadFile, out: WriteFile) -> dict:
    time.sleep(standin.seconds(args, 0.35, model, f"regrid {year}"))
    with xr.open_dataset(raw) as ds:
        factor = ds.sizes["lat"] // NLAT
        annual = ds.tas.mean("month").coarsen(lat=factor, lon=factor).mean() - 273.15
        missing = int(ds.tas.isnull().sum())
    annual.expand_dims(year=[year]).to_netcdf(out)
    mean = annual.weighted(np.cos(np.radians(annual.lat))).mean()
    return {"mean": float(mean), "missing": missing, "bytes": os.path.getsize(raw)}


@task
def pack(model: int, files: list[ReadFile], store: WriteDir) -> None:
    time.sleep(standin.seconds(args, 0.6, model, "pack"))
    ds = xr.concat([xr.load_dataset(file) for file in files], "year").drop_encoding()
    ds.to_zarr(store, mode="w", consolidated=False, encoding={"tas": {"chunks": (5, NLAT, NLON)}})


@task
def climatology(model: int, store: ReadDir) -> xr.DataArray:
    time.sleep(standin.seconds(args, 0.3, model, "climatology"))
    with xr.open_zarr(store, consolidated=False, chunks=None) as ds:
        return ds.tas.mean("year").load()


os.makedirs("raw", exist_ok=True)
os.makedirs("zarr", exist_ok=True)
refinements = np.random.default_rng(args.seed).choice([2, 4, 8], args.size, p=[0.6, 0.3, 0.1])
climatologies, rows, fetched = [], [], 0

for model in range(args.size):
    name = f"MB-{model:03d}"
    log.info("starting %s", name)
    with tempfile.TemporaryDirectory() as tmp:
        files = []
        for year in range(1990, 1990 + args.steps):
            raw = f"raw/tas_{name}_{year}.nc"
            regridded = os.path.join(tmp, f"{year}.nc")
            fetch(model, year, int(refinements[model]), raw)
            stats = regrid(model, year, raw, regridded)
            os.remove(raw)
            files.append(regridded)

            fetched += stats["bytes"]
            log.info("%s %d: %.2f C, %d missing", name, year, stats["mean"], stats["missing"])
            rows.append({"model": name, "year": year, "tas": round(stats["mean"], 3)})
        store = Path("zarr") / f"{name}.zarr"
        pack(model, files, store)
    climatologies.append(climatology(model, store))
    print(f"[{model + 1}/{args.size}] {name} done, {fetched / 1e6:.1f} MB so far")

with open("global_means.csv", "w", newline="") as table:
    writer = csv.DictWriter(table, ["model", "year", "tas"])
    writer.writeheader()
    writer.writerows(rows)

ensemble = xr.concat(climatologies, "model", join="override")
assert not ensemble.isnull().any(), "holes in the climatology"
xr.Dataset({"mean": ensemble.mean("model"), "spread": ensemble.std("model")}).to_netcdf("mme.nc")
log.info("multi-model mean %.4f C", float(ensemble.mean()))
