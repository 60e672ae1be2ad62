"""Hydrologist: calibrate a bucket model for 240 catchments; a pandas row and a CSV for each.

Work 1947 s, critical path 14 s, achievable on 32 slots 60.8 s.
"""

import os, time
import numpy as np, pandas as pd
from scipy.optimize import minimize_scalar
from tessel import task

SCALE = float(os.environ.get("SCALE", "1"))


def bucket(k, rain):
    s, q = 0.0, []
    for p in rain:
        s += p
        q.append(k * s)
        s -= q[-1]
    return np.array(q)


@task
def calibrate(gauge, area):
    rng = np.random.default_rng(gauge)
    time.sleep(rng.uniform(2, 14) * SCALE)
    rain = rng.gamma(0.5, 6, 365)
    obs = bucket(rng.uniform(0.05, 0.5), rain) * rng.lognormal(0, 0.35, 365)
    fit = minimize_scalar(
        lambda k: ((bucket(k, rain) - obs) ** 2).sum(), bounds=(0.01, 0.9), method="bounded"
    )
    sim = pd.DataFrame(
        {"obs": obs * area, "sim": bucket(fit.x, rain) * area},
        index=pd.date_range("2001-01-01", periods=365),
    )
    return {"k": fit.x, "nse": 1 - fit.fun / ((obs - obs.mean()) ** 2).sum(), "flows": sim}


gauges = pd.DataFrame({"gauge": range(1000, 1240), "area": np.linspace(20, 900, 240)})
os.makedirs("flows", exist_ok=True)
for i, row in gauges.iterrows():
    res = calibrate(int(row.gauge), row.area)
    gauges.loc[i, "k"] = res["k"]
    gauges.loc[i, "nse"] = res["nse"]
    if res["nse"] < 0.6:
        print(f"gauge {row.gauge:.0f}: poor fit, NSE {res['nse']:.2f}")
        continue
    res["flows"].to_csv(f"flows/{row.gauge:.0f}.csv")
gauges.to_csv("calibration.csv", index=False)
print(gauges.describe())
