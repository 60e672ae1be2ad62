"""Differential-evolution calibration of a runoff model: generations with selection inside the loop, every trial committed to SQLite, and the running best saved as JSON."""

import hashlib
import json
import os
import sqlite3
import sys
import time
from pathlib import Path

import numpy as np
from tessel import ReadFile, task

NAMES = ["smax", "beta", "k_fast", "k_slow"]
LOW, HIGH = np.array([50, 1, 0.2, 0.005]), np.array([400, 5, 0.9, 0.1])


def hydrograph(x, rain):
    smax, beta, k_fast, k_slow = x
    soil, fast, slow, flow = smax / 2, 0.0, 10.0, []
    for p in rain:
        excess = p * min(soil / smax, 1) ** beta
        soil += p - excess - 3 * soil / smax
        fast, slow = fast * (1 - k_fast) + 0.6 * excess, slow * (1 - k_slow) + 0.4 * excess
        flow.append(k_fast * fast + k_slow * slow)
    return np.array(flow)


@task
def nash_sutcliffe(x, gauge: ReadFile, delay):
    if os.environ.get("BAR_PAUSE") != "0":
        time.sleep(delay)
    rain, observed = np.loadtxt(gauge, unpack=True)
    return float(1 - np.mean((hydrograph(x, rain) - observed) ** 2) / observed.var())


def calibrate(n, generations, delay, rng):
    rain = rng.gamma(0.4, 9, 400)
    np.savetxt(
        "gauge.txt", np.c_[rain, hydrograph([180, 2.2, 0.5, 0.03], rain) * rng.normal(1, 0.1, 400)]
    )
    db = sqlite3.connect("trials.sqlite")
    db.execute(
        "CREATE TABLE IF NOT EXISTS trial (generation, member, smax, beta, k_fast, k_slow, nse)"
    )
    delays = delay * np.minimum(rng.lognormal(0, 0.8, (generations, n)), 4)
    population, fitness, best = rng.uniform(LOW, HIGH, (n, 4)), np.full(n, -np.inf), -np.inf

    for g in range(generations):
        parents = population.copy()
        for i in range(n):
            trial = parents[i]
            if g > 0:
                a, b, c = parents[rng.choice(n, 3, replace=False)]
                trial = np.where(rng.random(4) < 0.8, a + 0.6 * (b - c), trial).clip(LOW, HIGH)
            nse = nash_sutcliffe(trial, "gauge.txt", delays[g, i])
            db.execute("INSERT INTO trial VALUES (?,?,?,?,?,?,?)", (g, i, *trial.tolist(), nse))
            if nse > fitness[i]:
                population[i], fitness[i] = trial, nse
            if nse > best:
                best = nse
                Path("best.json").write_text(
                    json.dumps({"nse": nse, **dict(zip(NAMES, trial.tolist()))})
                )
                print(f"  generation {g}, member {i}: best NSE now {best:.4f}")
        db.commit()
        (good,) = db.execute(
            "SELECT count(*) FROM trial WHERE generation = ? AND nse > 0.8", (g,)
        ).fetchone()
        print(f"generation {g}: median NSE {np.median(fitness):.4f}, {good} behavioural trials")
    db.close()
    print("digest", hashlib.sha256(population.tobytes() + fitness.tobytes()).hexdigest()[:16])
    print(f"work {delays.sum():.2f}\npath {delays.max(axis=1).sum():.2f}", file=sys.stderr)


if __name__ == "__main__":
    setup = {"small": (8, 3, 0.15), "medium": (320, 4, 0.39)}[sys.argv[1]]
    calibrate(*setup, np.random.default_rng(int(sys.argv[2])))
