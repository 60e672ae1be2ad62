# GLUE calibration of a two-bucket model, then flood projections with the behavioural sets
import os, time
import numpy as np
import pandas as pd
from tessel import task

SLEEP_SCALE = float(os.getenv("SLEEP_SCALE", "1"))


def buckets(p, rain):
    soil, gw, q = 20.0, 10.0, []
    for r in rain:
        excess = r * min(soil / p["smax"], 1) ** p["beta"]
        soil = max(soil + r - excess - 2.0 * soil / p["smax"], 0)
        gw += excess
        q.append(p["k"] * gw)
        gw -= q[-1]
    return pd.Series(q, index=rain.index)


@task
def simulate(p, rain):
    time.sleep(SLEEP_SCALE * (0.5 + 5.0 * (p["smax"] - 50) / 350))
    return buckets(p, rain)


@task
def project(p, rain, factor):
    time.sleep(SLEEP_SCALE * (1 + 6 * p["k"] * factor))
    return buckets(p, rain * factor).max()


def nse(sim, obs):
    return 1 - ((sim - obs) ** 2).sum() / ((obs - obs.mean()) ** 2).sum()


rng = np.random.default_rng(1987)
days = pd.date_range("2015-10-01", periods=365)
rain = pd.Series(rng.gamma(0.4, 10, 365), index=days)
obs = buckets(dict(smax=180, beta=2, k=0.25), rain) * rng.lognormal(0, 0.1, 365)

table = pd.DataFrame(columns=["smax", "beta", "k", "nse"], dtype=float)
flows = {}
best = -np.inf
for i in range(540):
    p = dict(smax=rng.uniform(50, 400), beta=rng.uniform(0.5, 4), k=rng.uniform(0.02, 0.6))
    q = simulate(p, rain)
    score = nse(q["2015-12-01":], obs["2015-12-01":])
    table.loc[i] = [p["smax"], p["beta"], p["k"], score]
    if score > best:
        best = score
        print("run %d: new best NSE %.4f" % (i, best))
    if score > 0.7:
        flows[i] = q
    if i % 100 == 99:
        table.to_csv("glue_runs.csv")
        print(i + 1, "done,", len(flows), "behavioural")

table.to_csv("glue_runs.csv")
bands = pd.DataFrame(flows).quantile([0.05, 0.95], axis=1).T
print("coverage: %.3f" % obs.between(bands[0.05], bands[0.95]).mean())

top = table.nlargest(35, "nse").copy()
for name, factor in [("ssp126", 1.05), ("ssp245", 1.12), ("ssp585", 1.3)]:
    for i, row in top.iterrows():
        top.loc[i, name] = float(project(row[["smax", "beta", "k"]].to_dict(), rain, factor))
print(top.describe().round(3))
top.to_csv("peaks.csv")
