"""Two-layer warming projections: scenario x member loops in main(), `if not out.exists()`, each netCDF file opened with xarray as a check, then a glob per scenario."""

import hashlib
import os
import sys
import time
from pathlib import Path

import numpy as np
import xarray as xr
from tessel import WriteFile, task

SCENARIOS = {"low": 2.6, "middle": 4.5, "high": 7.0, "extreme": 8.5}
YEARS = np.arange(2015, 2101)


@task
def project(forcing_2100: float, feedback: float, noise_seed: list, out: WriteFile, seconds: float):
    if os.getenv("BAR_PAUSE") != "0":
        time.sleep(seconds)
    noise = np.random.default_rng(noise_seed).normal(0, 0.4, YEARS.size)
    upper, deep, tas = 1.1, 0.3, []
    for forcing in np.linspace(2.3, forcing_2100, YEARS.size) + noise:
        uptake = 0.7 * (upper - deep)
        upper += (forcing - feedback * upper - uptake) / 8.0
        deep += uptake / 100.0
        tas.append(upper)
    ds = xr.Dataset({"tas": ("year", tas, {"units": "K"})}, coords={"year": YEARS})
    ds.attrs["feedback"] = feedback
    ds.to_netcdf(out)


def main(size, seed):
    n, median = (4, 0.2) if size == "small" else (96, 1.25)
    rng = np.random.default_rng(seed)
    feedbacks = rng.normal(1.2, 0.25, n).clip(0.5)
    seconds = median * rng.lognormal(0, 0.8, (len(SCENARIOS), n)).clip(max=5)
    spent = [0.0]

    for s, (scenario, forcing) in enumerate(SCENARIOS.items()):
        folder = Path("output") / scenario
        folder.mkdir(parents=True, exist_ok=True)
        print(f"=== {scenario} ({forcing} W/m2) ===")
        for r in range(n):
            out = folder / f"tas_r{r + 1:03d}.nc"
            if not out.exists():
                project(forcing, feedbacks[r], [seed, s, r], out, seconds[s, r])
                spent.append(seconds[s, r])
            with xr.open_dataset(out) as ds:
                assert ds.sizes["year"] == YEARS.size and ds.tas.notnull().all()
                print(f"{out}: {float(ds.tas.sel(year=slice(2081, 2100)).mean()):.2f} K")

    digest = hashlib.sha256()
    for scenario in SCENARIOS:
        files = sorted(Path("output", scenario).glob("tas_r*.nc"))
        tas = xr.concat([xr.load_dataset(f).tas for f in files], "member")
        plume = tas.quantile([0.05, 0.5, 0.95], "member")
        plume.to_netcdf(f"plume_{scenario}.nc")
        print(scenario, len(files), "members, 2100:", plume.sel(year=2100).values.round(2))
        digest.update(plume.values.tobytes())
    print("digest", digest.hexdigest()[:16])
    print(f"work {sum(spent):.2f}\npath {max(spent):.2f}", file=sys.stderr)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))
