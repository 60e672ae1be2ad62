"""A Numba shallow-water basin: SIZE members of ten legs, with a netCDF restart file between legs."""

import hashlib
import sys
from pathlib import Path

import netCDF4
import numba
import numpy as np
from tessel import ReadFile, WriteFile, task

N, LEGS, STEPS = 192, 10, 6000


@numba.njit
def advance(h, u, v, wind, drag, steps):
    dt, dx, g, depth = 200.0, 1e4, 0.03, 500.0
    for _ in range(steps):
        for j in range(1, N - 1):
            f, stress = 5e-5 + 2e-11 * dx * j, -wind * np.cos(2 * np.pi * j / N)
            for i in range(1, N - 1):
                u[j, i] += dt * (
                    f * v[j, i] - g * (h[j, i + 1] - h[j, i]) / dx - drag * u[j, i] + stress
                )
            for i in range(1, N - 1):
                v[j, i] += dt * (-f * u[j, i] - g * (h[j + 1, i] - h[j, i]) / dx - drag * v[j, i])
        for j in range(1, N - 1):
            for i in range(1, N - 1):
                h[j, i] -= dt * depth * (u[j, i] - u[j, i - 1] + v[j, i] - v[j - 1, i]) / dx


@task
def run_leg(seed, member, previous: ReadFile | None, restart: WriteFile):
    random = np.random.default_rng([seed, member])
    wind, drag = random.uniform(1e-7, 3e-7), random.uniform(1e-6, 3e-6)
    if previous:
        with netCDF4.Dataset(previous) as data:
            h, u, v = (np.array(data[name][:]) for name in "huv")
    else:
        h, u, v = random.normal(0, 0.01, (3, N, N))
    advance(h, u, v, wind, drag, STEPS)
    with netCDF4.Dataset(restart, "w") as data:
        data.createDimension("y", N)
        data.createDimension("x", N)
        for name, field in zip("huv", (h, u, v)):
            data.createVariable(name, "f8", ("y", "x"))[:] = field
    return float((u**2 + v**2).mean())


def run_member(seed, member):
    energies, previous = [], None
    for leg in range(LEGS):
        restart = f"restarts/m{member:02}_{leg:02}.nc"
        energies.append(run_leg(seed, member, previous, restart))
        previous = restart
    return energies


def report(energies):
    energies = np.array(energies)
    print("Final kinetic energy:", energies[:, -1].mean())
    print(hashlib.sha256(energies.tobytes()).hexdigest()[:16])


if __name__ == "__main__":
    size, seed = map(int, sys.argv[1:3])
    Path("restarts").mkdir(exist_ok=True)
    report([run_member(seed, member) for member in range(size)])
