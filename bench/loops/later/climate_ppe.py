"""Perturbed-physics ensemble of a 1-D energy balance model under a CO2 ramp."""

import os
import time

import matplotlib

matplotlib.use("Agg")
import matplotlib.pyplot as plt
import numpy as np
import xarray as xr
from scipy.stats import qmc
from tessel import ReadFile, WriteFile, task

SCALE = float(os.environ.get("SLEEP_SCALE", 1))
NMEM, NSEG = 126, 5
lat = np.linspace(-85, 85, 35)


@task
def run_segment(
    member, seg, lam, diff, restart_in: ReadFile, restart_out: WriteFile, hist: WriteFile
):
    rng = np.random.default_rng([member, seg])
    time.sleep(SCALE * (0.6 + 4.2 * diff + 0.62 * rng.random()))
    T = np.load(restart_in)
    years = np.arange(2000 + 20 * seg, 2020 + 20 * seg)
    out = []
    for y in years:
        forcing = 0.04 * (y - 2000) * (1 + 0.5 * np.abs(lat) / 90)
        T = T + (forcing - lam * T - diff * (T - T.mean())) / 8 + rng.normal(0, 0.05, lat.size)
        out.append(T)
    np.save(restart_out, T)
    xr.Dataset({"tas": (("year", "lat"), np.array(out))}, {"year": years, "lat": lat}).to_netcdf(
        hist
    )


design = qmc.scale(qmc.LatinHypercube(2, seed=11).random(NMEM), [0.7, 0.0], [2.0, 1.0])
np.save("cold_start.npy", np.zeros(lat.size))
weights = xr.DataArray(np.cos(np.deg2rad(lat)), {"lat": lat}, "lat")
fig, ax = plt.subplots()
series = []

for m, (lam, diff) in enumerate(design):
    case = f"cases/ppe{m:03d}"
    os.makedirs(case, exist_ok=True)
    restart = "cold_start.npy"
    for seg in range(NSEG):
        new_restart = f"{case}/restart{seg}.npy"
        run_segment(m, seg, lam, diff, restart, new_restart, f"{case}/hist{seg}.nc")
        restart = new_restart

    ds = xr.concat([xr.load_dataset(f"{case}/hist{s}.nc") for s in range(NSEG)], "year")
    gmst = ds.tas.weighted(weights).mean("lat")
    warming = float(gmst.sel(year=slice(2080, 2099)).mean())
    print(
        f"member {m:3d}  lambda={lam:.2f}  warming={warming:.3f} K"
        + ("  HOT" if warming > 4 else "")
    )
    ax.plot(gmst.year, gmst, lw=0.4, color="r" if warming > 4 else "grey")
    series.append(gmst)

ens = xr.concat(series, "member")
ens.to_netcdf("gmst_ensemble.nc")
print("2099 5/50/95%:", ens.isel(year=-1).quantile([0.05, 0.5, 0.95]).values.round(3))
ax.set_ylabel("GMST anomaly (K)")
fig.savefig("plume.png")
