"""A three-panel matplotlib figure for each of SIZE members, drawn through xarray."""

import hashlib
import sys
from pathlib import Path

import matplotlib

matplotlib.use("Agg")
import matplotlib.pyplot as plt
import numpy as np
import xarray as xr
from scipy.ndimage import gaussian_filter
from tessel import WriteFile, task

plt.rcParams.update({"font.size": 9, "axes.grid": True})


@task
def anomalies(seed, member):
    noise = np.random.default_rng([seed, member]).normal(size=(40, 72, 144))
    coords = {
        "year": np.arange(1981, 2021),
        "lat": np.arange(-88.75, 90, 2.5),
        "lon": np.arange(0, 360, 2.5),
    }
    return xr.DataArray(20 * gaussian_filter(noise, (1, 3, 3), mode="wrap"), coords, name="tas")


@task
def draw(tas, title, figure: WriteFile):
    fig, axes = plt.subplots(1, 3, figsize=(13, 3.5), layout="constrained")
    tas.isel(year=-1).plot.contourf(ax=axes[0], levels=21)
    tas.mean("lon").plot(ax=axes[1])
    tas.weighted(np.cos(np.radians(tas.lat))).mean(("lat", "lon")).plot(ax=axes[2])
    fig.suptitle(title)
    fig.savefig(figure, dpi=130)
    plt.close(fig)


def one_member(seed, member):
    draw(anomalies(seed, member), f"Member {member}", f"figures/m{member:03}.png")


def report():
    print(
        hashlib.sha256(
            b"".join(p.read_bytes() for p in sorted(Path("figures").iterdir()))
        ).hexdigest()[:16]
    )


if __name__ == "__main__":
    size, seed = map(int, sys.argv[1:3])
    Path("figures").mkdir(exist_ok=True)
    for member in range(size):
        one_member(seed, member)
    report()
