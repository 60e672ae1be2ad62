"""An initial-condition ensemble of an ocean mixed layer, one member after another."""

import os
import time
from pathlib import Path

import numpy as np
import standin

import tessel
from tessel import Accumulate, ReadFile, ReadWrite, WriteFile, task

args = standin.options()
NLAT, NLON = 48, 96
RESTART_EVERY = 5


@task
def spin_up(member: int, levels: int, forcing: ReadFile) -> np.ndarray:
    time.sleep(standin.seconds(args, 0.6, member, "spin-up"))
    rng = np.random.default_rng([args.seed, member])
    return np.load(forcing) + rng.normal(0, 0.5, (levels, NLAT, NLON))


@task
def step(state: ReadWrite[np.ndarray], config: dict, forcing: ReadFile, history: WriteFile):
    time.sleep(standin.seconds(args, 0.2, config["member"], config["year"]))
    target = np.load(forcing) + config["warming"]
    seasons = []
    for season in range(4):
        state[0] += 0.2 * (target + np.sin(season * np.pi / 2) - state[0])
        state += config["mixing"] * (np.roll(state, 1, 0) + np.roll(state, 1, 2) - 2 * state)
        seasons.append(state[0].astype(np.float32))
    np.save(history, seasons)
    return float(state[0].mean())


@task
def write_restart(state: np.ndarray, path: WriteFile) -> None:
    with open(path, "wb") as file:
        np.save(file, state)


@task
def add_to_mean(field: Accumulate[np.ndarray], member: int, year: int, history: ReadFile) -> None:
    time.sleep(standin.seconds(args, 0.05, member, f"mean {year}"))
    field += np.load(history).mean(axis=0)


rng = np.random.default_rng(args.seed)
latitude = np.radians(np.linspace(-88, 88, NLAT))
np.save("forcing.npy", 28 * np.cos(latitude)[:, None] + rng.normal(0, 1, (NLAT, NLON)))

field = np.zeros((NLAT, NLON))
warmest = []
for member in range(args.size):
    folder = Path("out") / f"member{member:04d}"
    folder.mkdir(parents=True, exist_ok=True)
    config = {"member": member, "mixing": rng.uniform(0.02, 0.2)}
    state = spin_up(member, int(rng.choice([2, 6, 24], p=[0.6, 0.3, 0.1])), "forcing.npy")
    peak = -np.inf
    for year in range(1, args.steps + 1):
        config["year"], config["warming"] = year, 0.03 * year
        history = folder / f"history_{year:03d}.npy"
        sst = step(state, config, "forcing.npy", history)
        add_to_mean(field, member, year, history)
        peak = max(peak, sst)
        if year % RESTART_EVERY == 0 or year == args.steps:
            write_restart(state, folder / "restart.tmp")
            os.replace(folder / "restart.tmp", folder / "restart.npy")
            print(f"member {member:4d} year {year:3d}: SST {sst:.4f}, restart written")
    print(f"member {member:4d} finished: deep mean {state[-1].mean():.4f}, peak SST {peak:.4f}")
    warmest.append(peak)

tessel.sync(field)
field /= args.size * args.steps
np.save("ensemble_mean.npy", field)
print(f"ensemble mean SST {field.mean():.8f}; warmest member {np.argmax(warmest)}")
