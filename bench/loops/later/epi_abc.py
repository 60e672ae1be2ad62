"""Rejection ABC for a school outbreak; each accepted draw is rerun with the school closed."""

import json
import os
import pickle
import time

import numpy as np
from scipy import stats
from tessel import task

CONFIG = {
    "pupils": 760,
    "days": 21,
    "wanted": 110,
    "tolerance": 62.0,
    "sleep_scale": float(os.environ.get("SLEEP_SCALE", "1")),
}
OBSERVED = np.array(
    [4, 8, 16, 33, 62, 110, 175, 240, 275, 265, 225, 175, 128, 90, 62, 42, 28, 19, 12, 8, 5]
)


@task
def outbreak(beta: float, gamma: float, seed: int, close_on: int = 999) -> dict:
    rng = np.random.default_rng(seed)
    time.sleep(CONFIG["sleep_scale"] * (0.5 + 5.2 * (beta - 0.6) / 1.6))
    s, i, curve = CONFIG["pupils"] - 2, 2, []
    for day in range(CONFIG["days"]):
        b = beta * (0.3 if day >= close_on else 1)
        new = rng.binomial(s, 1 - np.exp(-b * i / CONFIG["pupils"]))
        s, i = s - new, i + new - rng.binomial(i, 1 - np.exp(-gamma))
        curve.append(int(i))
    return {"in_bed": curve, "attack": float(1 - s / CONFIG["pupils"])}


def distance(sim):
    return float(np.sqrt(np.mean((np.array(sim["in_bed"]) - OBSERVED) ** 2)))


def sample():
    rng = np.random.default_rng(1978)
    accepted, attempts = [], 0
    while len(accepted) < CONFIG["wanted"]:
        attempts += 1
        beta, gamma = rng.uniform(0.6, 2.2), rng.uniform(0.1, 0.9)
        sim = outbreak(beta, gamma, attempts)
        d = distance(sim)
        with open("trace.jsonl", "a") as f:
            f.write(json.dumps({"n": attempts, "beta": beta, "gamma": gamma, "d": d}) + "\n")
        if d > CONFIG["tolerance"]:
            continue
        closed = outbreak(beta, gamma, attempts, close_on=4)
        accepted.append((beta / gamma, float(sim["attack"] - closed["attack"])))
        if len(accepted) % 10 == 0:
            print(f"{len(accepted)} accepted of {attempts} ({len(accepted) / attempts:.1%})")
            with open("posterior.pkl", "wb") as f:
                pickle.dump(accepted, f)
    return np.array(accepted)


if __name__ == "__main__":
    r0, averted = sample().T
    print("R0: %.2f (%.2f to %.2f)" % tuple(np.percentile(r0, [50, 2.5, 97.5])))
    print("closure averts %.1f%% of pupils' infections" % (100 * averted.mean()))
    print("Spearman rho with R0: %.3f" % stats.spearmanr(r0, averted)[0])
