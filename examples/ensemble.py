"""How much does the planet warm as CO2 doubles? A perturbed-parameter ensemble.

Each member is a seasonal energy-balance model of the Budyko-Sellers kind, in x = sin(latitude):

    C dT/dt = S(x, t) (1 - albedo(T)) - (A + B T) + D d/dx (1 - x^2) dT/dx + F(CO2)

This is an ordinary sequential script. Only the decorators and annotations are Tessel's.
"""

import argparse
from pathlib import Path

import numpy as np

import tessel
from tessel import Accumulate, ReadFile, ReadWrite, WriteFile, task

BANDS, DAYS, SPIN_UP_YEARS = 90, 365, 30
EDGES = np.linspace(-1, 1, BANDS + 1)  # The bands have equal areas, so a mean is a global mean.
X = (EDGES[:-1] + EDGES[1:]) / 2
FREEZING = -10.0  # Degrees C at which half of a band is ice.


def draw_parameters(seed: int, member: int) -> dict:
    """Give each member its own generator, so that it is the same in any size of ensemble."""
    random = np.random.default_rng([seed, member])
    feedback = random.uniform(1.6, 2.5)
    return {
        "A": 234.0 - 14.0 * feedback,  # W/m2, tuned to keep today's climate near 14 C.
        "B": feedback,  # W/m2/K
        "C": random.uniform(5.0, 9.0),  # W yr/m2/K: a mixed layer of 40 to 70 m.
        "D": random.uniform(0.45, 0.65),  # W/m2/K
        "ice_albedo": random.uniform(0.55, 0.65),
    }


def ice_cover(temperature: np.ndarray) -> np.ndarray:
    return 0.5 - 0.5 * np.tanh((temperature - FREEZING) / 5)


def integrate_year(temperature: np.ndarray, parameters: dict, forcing: float) -> np.ndarray:
    """Advance `temperature` in place by daily steps, and return every day's field."""
    step = 1 / DAYS / parameters["C"]
    gradient = np.diff(np.eye(BANDS), axis=0) * BANDS / 2
    diffusion = -parameters["D"] * gradient.T @ ((1 - EDGES[1:-1, None] ** 2) * gradient)
    implicit = np.linalg.inv((1 + step * parameters["B"]) * np.eye(BANDS) - step * diffusion)
    legendre = (3 * X**2 - 1) / 2
    season = np.cos(2 * np.pi * np.arange(DAYS) / DAYS)[:, None]
    sunlight = 340.0 * np.maximum(1 - 0.48 * legendre - 0.80 * season * X, 0)
    open_albedo = 0.31 + 0.08 * legendre
    history = np.empty((DAYS, BANDS))
    for day in range(DAYS):
        albedo = open_albedo + (parameters["ice_albedo"] - open_albedo) * ice_cover(temperature)
        heating = sunlight[day] * (1 - albedo) - parameters["A"] + forcing
        temperature[:] = history[day] = implicit @ (temperature + step * heating)
    return history


@task
def spin_up(parameters: dict) -> np.ndarray:
    temperature = 28 - 42 * X**2
    for _ in range(SPIN_UP_YEARS):
        integrate_year(temperature, parameters, forcing=0.0)
    return temperature


@task
def run_year(
    state: ReadWrite[np.ndarray], parameters: dict, year: int, co2: ReadFile, history: WriteFile
) -> None:
    ppm = np.loadtxt(co2, delimiter=",", ndmin=2)[:, 1]
    np.save(history, integrate_year(state, parameters, forcing=5.35 * np.log(ppm[year] / ppm[0])))


@task
def add_statistics(totals: Accumulate[dict], member: int, year: int, history: ReadFile) -> None:
    daily = np.load(history)
    totals["global_mean"][year, member] += daily.mean()
    totals["zonal_sum"][year] += daily.mean(axis=0)
    totals["ice_sum"][year] += ice_cover(daily).mean()


parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
parser.add_argument("--members", type=int, default=24)
parser.add_argument("--years", type=int, default=70)
parser.add_argument("--seed", type=int, default=0)
parser.add_argument("--co2", type=Path, default=Path(__file__).with_name("co2.csv"))
options = parser.parse_args()
members, years = options.members, options.years
longest = len(np.loadtxt(options.co2, delimiter=",", ndmin=2)) - 1
if members < 1 or not 1 <= years <= longest or options.seed < 0:
    parser.error(f"give 1 or more members, 1 to {longest} years, and a seed of 0 or more")

totals = {
    "global_mean": np.zeros((years + 1, members)),
    "zonal_sum": np.zeros((years + 1, BANDS)),
    "ice_sum": np.zeros(years + 1),
}
history = tessel.scratch("history.npy")  # One path for every year of every member.
for member in range(members):
    parameters = draw_parameters(options.seed, member)
    state = spin_up(parameters)
    for year in range(years + 1):
        run_year(state, parameters, year, options.co2, history)
        add_statistics(totals, member, year, history)
tessel.sync(totals)

warming = totals["global_mean"] - totals["global_mean"][0]
print(f"{members} members, starting from {totals['global_mean'][0].mean():.2f} C")
print("year   warming, K: 5%    50%    95%   ice cover")
for year in [*range(10, years, 10), years]:
    low, median, high = np.percentile(warming[year], [5, 50, 95])
    ice = totals["ice_sum"][year] / members
    print(f"{year:4}{low:17.3f}{median:7.3f}{high:7.3f}{ice:12.2%}")
zonal = (totals["zonal_sum"][-1] - totals["zonal_sum"][0]) / members
polar = zonal[np.abs(X) > np.sin(np.radians(60))].mean()
print(f"Mean warming {zonal.mean():.15f} K, and {polar / zonal.mean():.2f} times that at the poles")
