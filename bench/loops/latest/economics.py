"""Economist: solve 160 calibrations, some with no equilibrium; simulate; cache as pickles; concat a table.

Work 1973 s, critical path at most 21 s, achievable on 32 slots 61.7 s.
"""

import os, pickle, time
import numpy as np, pandas as pd
from tessel import task

SCALE = float(os.environ.get("SCALE", "1"))


class NoEquilibrium(Exception):
    pass


@task
def solve(beta, sigma):
    rng = np.random.default_rng([round(beta * 1000), round(sigma * 10)])
    time.sleep(rng.uniform(3, 15) * SCALE)
    if rng.random() < 0.08:
        raise NoEquilibrium(f"excess demand {rng.random():.3f}")
    return {"r": 1 / beta - 1 - 0.002 * sigma, "policy": np.sort(rng.random(50))}


@task
def simulate(eq):
    time.sleep((1 + 5 * (eq["policy"][7] * 1000 % 1)) * SCALE)
    wealth = eq["policy"].cumsum() * (1 + eq["r"])
    return pd.Series(
        {"r": eq["r"], "mean": wealth.mean(), "top10": wealth[-5:].sum() / wealth.sum()}
    )


os.makedirs("cache", exist_ok=True)
table = pd.DataFrame()
for beta in np.arange(0.90, 0.979, 0.005):
    for sigma in np.arange(1, 6, 0.5):
        path = f"cache/eq_{beta:.3f}_{sigma:.1f}.pkl"
        if os.path.exists(path):
            eq = pickle.load(open(path, "rb"))
        else:
            try:
                eq = solve(beta, sigma)
            except NoEquilibrium as e:
                print(f"beta={beta:.3f} sigma={sigma}: {e}")
                continue
            with open(path, "wb") as f:
                pickle.dump(eq, f)
        row = simulate(eq).to_frame().T.assign(beta=round(beta, 3), sigma=sigma)
        table = pd.concat([table, row], ignore_index=True)
    print(f"beta {beta:.3f}: {len(table)} economies so far")
table.to_csv("moments.csv")
print(table.pivot(index="beta", columns="sigma", values="top10").round(3).to_string())
