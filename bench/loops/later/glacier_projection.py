"""Glacier volume to 2100: one spin-up per glacier, then every GCM and scenario."""

import os
import time

import netCDF4
import numpy as np
import tessel
from tessel import task

SLEEP_SCALE = float(os.environ.get("SLEEP_SCALE", 1))
GLACIERS = [f"RGI60-11.{n:05d}" for n in range(101, 101 + 40)]
GCMS = ["CESM2", "MPI-ESM", "NorESM", "EC-Earth", "MRI-ESM"]
SSPS = {"ssp126": 1.0, "ssp245": 2.2, "ssp585": 4.4}
YEARS = np.arange(2020, 2101)
settings = {"melt_factor": None, "warming": None}


@task
def spin_up(rgi):
    rng = np.random.default_rng(int(rgi[-5:]))
    time.sleep(SLEEP_SCALE * rng.uniform(2, 6))
    x = np.linspace(0, 1, 50)
    return {
        "thickness": rng.uniform(60, 250) * np.sqrt(x * (1 - x)) * 2,
        "melt_factor": rng.uniform(0.4, 1.1),
    }


@task
def evolve(rgi, thickness, gcm, settings):
    rng = np.random.default_rng([int(rgi[-5:]), GCMS.index(gcm), int(10 * settings["warming"])])
    time.sleep(SLEEP_SCALE * rng.uniform(0.5, 5.3))
    h, volume = thickness.copy(), []
    for dT in np.linspace(0.3, settings["warming"], YEARS.size) + rng.normal(0, 0.5, YEARS.size):
        h = np.where(
            h > 0, np.maximum(h - settings["melt_factor"] * dT * np.linspace(0.4, 1.6, 50), 0), 0
        )
        volume.append(h.sum() * 1e-4)
    if volume[-1] == 0:
        print(f"    {rgi} is gone by {YEARS[volume.index(0)]} in {gcm}")
    return np.array(volume)


regional = {ssp: np.zeros((len(GCMS), YEARS.size)) for ssp in SSPS}
with netCDF4.Dataset("volume.nc", "w") as nc:
    for name, size in [("glacier", None), ("ssp", 3), ("gcm", len(GCMS)), ("year", YEARS.size)]:
        nc.createDimension(name, size)
    nc.createVariable("year", "i4", ("year",))[:] = YEARS
    var = nc.createVariable("volume", "f4", ("glacier", "ssp", "gcm", "year"))
    var.units = "km3"

    for g, rgi in enumerate(GLACIERS):
        initial = spin_up(rgi)
        settings["melt_factor"] = initial["melt_factor"]
        print(f"[{g + 1}/{len(GLACIERS)}] {rgi}: thickest ice {initial['thickness'].max():.0f} m")
        for s, (ssp, warming) in enumerate(SSPS.items()):
            settings["warming"] = warming
            runs = tessel.sync([evolve(rgi, initial["thickness"], gcm, settings) for gcm in GCMS])
            var[g, s] = np.stack(runs)
            regional[ssp] += runs
        nc.sync()

for ssp, v in regional.items():
    left = 100 * v[:, -1] / v[:, 0]
    print(f"{ssp}: {left.mean():.1f} +/- {left.std():.1f} % of the ice is left in 2100")
