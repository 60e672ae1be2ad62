"""Calibrate a carbon-cycle box model by differential evolution, for SIZE generations of 60."""

import hashlib
import sys

import numpy as np
import tessel
from scipy.integrate import solve_ivp
from scipy.optimize import differential_evolution

TIMES = np.linspace(0, 60, 721)
BOUNDS = [(0.05, 0.3), (0.01, 0.1), (0.1, 0.8), (0.02, 0.2), (2, 12)]


def simulate(parameters):
    exchange, sinking, fertilisation, decay, season = parameters

    def tendency(t, y):
        air, ocean, land = y
        to_ocean = exchange * (air - 8 * ocean)
        to_land = (
            60 * fertilisation * np.log(1 + air / 600)
            - decay * land
            + season * np.sin(2 * np.pi * t)
        )
        return [4 * np.exp(0.017 * t) - to_ocean - to_land, to_ocean - sinking * ocean, to_land]

    return solve_ivp(tendency, (0, 60), [80, 8, 30], t_eval=TIMES, rtol=1e-8, atol=1e-8).y[0]


def misfit(parameters, observed):
    return float(np.mean((simulate(parameters) - observed) ** 2))


def calibrate(size, seed, workers):
    observed = simulate([0.12, 0.04, 0.4, 0.08, 7]) + np.random.default_rng(seed).normal(
        0, 0.3, TIMES.size
    )
    fit = differential_evolution(
        misfit,
        BOUNDS,
        (observed,),
        popsize=12,
        maxiter=size,
        tol=0,
        rng=seed,
        polish=False,
        updating="deferred",
        workers=workers,
    )
    print("Best:", fit.x.round(4), "after", fit.nfev)
    print(hashlib.sha256(fit.population.tobytes()).hexdigest()[:16])


if __name__ == "__main__":
    calibrate(*map(int, sys.argv[1:3]), tessel.map)
