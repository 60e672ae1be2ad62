"""The group's helpers for the BASIN model."""

import subprocess
from pathlib import Path

import numpy as np
import standin

FIRST_YEAR = 2015
NAMELIST = """&run
  year = {year}, nlat = {nlat}, nlon = {nlon}, cold_start = .{cold}.
/
&physics
  co2 = {co2:.2f}, feedback = {feedback:.5f}, diffusion = {diffusion:.5f}
/
"""


def build():
    source = Path(__file__).with_name("basin.f90")
    subprocess.run(["gfortran", "-O1", "-o", "basin.exe", source], check=True)
    return Path("basin.exe").resolve()


def perturb(seed, member):
    rng = np.random.default_rng([seed, member])
    nlat = int(rng.choice([24, 48, 96], p=[0.6, 0.3, 0.1]))
    return {
        "nlat": nlat,
        "nlon": 2 * nlat,
        "feedback": rng.uniform(1.6, 2.4),
        "diffusion": rng.uniform(0.05, 0.3),
    }


def namelist(params, year):
    co2 = 400 * 1.01 ** (year - FIRST_YEAR)
    return NAMELIST.format(year=year, co2=co2, cold=year == FIRST_YEAR, **params)


def execute(exe, rundir, args, member, year):
    seconds = standin.seconds(args, 0.35, member, year)
    with open(rundir / "basin.log", "w") as log:
        subprocess.run([exe, f"{seconds:.6f}"], cwd=rundir, stdout=log, check=True)


def annual_means(history):
    """Return the global mean temperature and the share of the area under ice."""
    nlat, nlon = np.fromfile(history, np.int32, 2)
    tas = np.fromfile(history, np.float32, offset=8).reshape(12, nlat, nlon)
    weights = np.cos(np.pi * ((np.arange(nlat) + 0.5) / nlat - 0.5))
    return (
        float(np.average(tas.mean(axis=(0, 2)), weights=weights)),
        float(np.average((tas < -2).mean(axis=(0, 2)), weights=weights)),
    )
