"""Calibrate a rainfall-runoff model against three gauges, by the cross-entropy method."""

import csv
import json
import time

import numpy as np
import standin

import tessel
from tessel import ReadFile, WriteFile, task

args = standin.options()
NAMES = ["capacity", "recession", "evaporation"]
LOW, HIGH = np.array([20, 0.01, 0.2]), np.array([300, 0.5, 4.0])
RECORD_DAYS = {"upper": 365, "marrow": 730, "estuary": 1460}
TOLERANCE = 1e-3


def bucket(params, rain):
    capacity, recession, evaporation = (params[name] for name in NAMES)
    storage, flow = capacity / 2, []
    for today in rain.tolist():
        storage += today - evaporation * storage / capacity
        flow.append(recession * storage + max(storage - capacity, 0))
        storage -= flow[-1]
    return np.array(flow)


@task
def simulate(label: str, params: dict, gauge: ReadFile) -> np.ndarray:
    rain, _ = np.load(gauge)
    time.sleep(standin.seconds(args, 0.26 * len(rain) / 730, label, len(rain)))
    return bucket(params, rain)


@task
def score(flows: dict, gauges: list[ReadFile]) -> tuple[float, float]:
    errors = np.concatenate(
        [flow - np.load(gauge)[1] for flow, gauge in zip(flows.values(), gauges, strict=True)]
    )
    return float(np.sqrt(np.mean(errors**2))), float(errors.mean())


@task
def validate(label: str, params: dict, gauge: ReadFile, hydrograph: WriteFile) -> float:
    time.sleep(standin.seconds(args, 1.0, label, "validate"))
    rain, observed = np.load(gauge)
    flow = bucket(params, rain)
    np.savetxt(hydrograph, np.column_stack([observed, flow]), fmt="%.4f")
    return float(1 - np.sum((flow - observed) ** 2) / np.sum((observed - observed.mean()) ** 2))


rng = np.random.default_rng(args.seed)
truth = dict(zip(NAMES, rng.uniform(LOW, HIGH).tolist(), strict=True))
for site, days in {**RECORD_DAYS, "held_out": 1000}.items():
    rain = rng.gamma(0.4, 9, days)
    np.save(f"{site}.npy", [rain, bucket(truth, rain) * rng.lognormal(0, 0.05, days)])
gauges = [f"{site}.npy" for site in RECORD_DAYS]

centre, spread = (LOW + HIGH) / 2, (HIGH - LOW) / 3
best_rmse, best = np.inf, None
with open("candidates.csv", "w", newline="") as table:
    writer = csv.writer(table)
    writer.writerow(["generation", "candidate", *NAMES, "rmse", "bias"])
    for generation in range(args.steps):
        population = np.clip(rng.normal(centre, spread, (args.size, len(NAMES))), LOW, HIGH)
        errors = []
        for candidate, values in enumerate(population):
            params = dict(zip(NAMES, values.tolist(), strict=True))
            label = f"g{generation}c{candidate}"
            flows = {site: simulate(label, params, f"{site}.npy") for site in RECORD_DAYS}
            rmse, bias = score(flows, gauges)
            writer.writerow([generation, candidate, *params.values(), rmse, bias])
            errors.append(rmse)

        errors = np.array(tessel.sync(errors))
        assert np.isfinite(errors).all()
        ranking = np.argsort(errors, kind="stable")
        elite = population[ranking[: max(2, args.size // 5)]]
        centre, spread = elite.mean(axis=0), 0.7 * elite.std(axis=0) + 0.3 * spread
        print(f"generation {generation}: best {errors.min():.4f}, median {np.median(errors):.4f}")

        if errors.min() < best_rmse:
            best_rmse, best = errors.min(), dict(zip(NAMES, elite[0].tolist(), strict=True))
            skill = validate(f"g{generation}", best, "held_out.npy", f"flow_g{generation}.txt")
            print(f"  new best; NSE at the held-out gauge {skill:.4f}")
        if np.all(spread / (HIGH - LOW) < TOLERANCE):
            print("converged")
            break

with open("best.json", "w") as file:
    json.dump({"params": best, "rmse": best_rmse, "nse": skill}, file, indent=2)
print("best:", ", ".join(f"{name} = {value:.4g}" for name, value in best.items()))
