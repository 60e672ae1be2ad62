#!/usr/bin/env python
"""Bootstrap of a layered slowness inversion, station by station."""

import json
import os
import time
from pathlib import Path

import numpy as np
from scipy import linalg
import tessel

S = float(os.environ.get("SLEEP_SCALE", 1))
STATIONS = ["ANMO", "BFO", "COLA", "HRV", "KONO", "MAJO", "PAB", "TUC"]
NBOOT, NLAY = 16, 8


@tessel.task(returns=2)
def gauss_newton(model, picks: tessel.ReadFile, tag):
    d = np.loadtxt(picks)
    G, t = d[:, :-1], d[:, -1]
    time.sleep(S * np.random.default_rng(tag).uniform(0.5, 5.0))
    step = linalg.solve(G.T @ G + 0.5 * np.eye(NLAY), G.T @ (t - G @ model), assume_a="pos")
    model = model + 0.7 * step
    return model, float(np.sqrt(np.mean((t - G @ model) ** 2)))


out = Path("models")
out.mkdir(exist_ok=True)
summary = {}
for k, sta in enumerate(STATIONS):
    rs = np.random.RandomState(100 + k)
    truth = 1 / np.sort(rs.uniform(3, 8, NLAY))
    G = rs.uniform(0, 10, (60, NLAY))
    data = np.c_[G, G @ truth + rs.normal(0, 0.05, 60)]
    models, iterations = [], []
    for b in range(NBOOT):
        np.savetxt("picks.tmp", data[rs.randint(0, 60, 60)])
        m, previous = np.full(NLAY, 0.2), 1e9
        for it in range(1, 9):
            m, rms = gauss_newton(m, "picks.tmp", (k, b, it))
            if previous - rms < 0.001:
                break
            previous = rms
        else:
            print(f"  {sta} resample {b} did not converge (rms {rms:.4f})")
        assert np.all(m > 0), "negative slowness"
        models.append(1 / m)
        iterations.append(it)
    v = np.vstack(models)
    np.savetxt(out / f"{sta}.txt", np.c_[v.mean(0), v.std(0)], fmt="%.5f", header="vs sigma")
    summary[sta] = {"iterations": iterations, "deepest": round(v[:, -1].mean(), 4)}
    (out / "summary.json").write_text(json.dumps(summary, indent=1))
    print(
        sta,
        np.array2string(v.mean(0), precision=2),
        "mean iterations",
        np.mean(iterations).round(2),
    )
os.remove("picks.tmp")
