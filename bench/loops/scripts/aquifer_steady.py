"""Steady heads in random aquifers: a `while` loop relaxes each realisation in place until it converges, with a pandas row per member and a running mean and variance."""

import hashlib
import os
import sys
import time

import numpy as np
import pandas as pd
from scipy.ndimage import gaussian_filter
from tessel import ReadWrite, task

size, seed = sys.argv[1], int(sys.argv[2])
N = 10 if size == "small" else 464
BLOCK_SECONDS = 0.06 if size == "small" else 0.3
TOLERANCE, MAX_BLOCKS, SHAPE = 5e-3, 6, (20, 20)


@task
def conductivity(realisation: int) -> np.ndarray:
    white = np.random.default_rng([seed, realisation]).standard_normal(SHAPE)
    return np.exp(7 * gaussian_filter(white, 2))


@task
def relax(head: ReadWrite[np.ndarray], k: np.ndarray, seconds: float) -> float:
    if os.environ.get("BAR_PAUSE") != "0":
        time.sleep(seconds)
    before = head.copy()
    n, s, w, e = [
        np.sqrt(k[1:-1, 1:-1] * x) for x in (k[:-2, 1:-1], k[2:, 1:-1], k[1:-1, :-2], k[1:-1, 2:])
    ]
    for _ in range(150):
        inflow = n * head[:-2, 1:-1] + s * head[2:, 1:-1] + w * head[1:-1, :-2] + e * head[1:-1, 2:]
        head[1:-1, 1:-1] = (inflow + 0.01) / (n + s + w + e)
    return float(np.abs(head - before).max())


seconds = BLOCK_SECONDS * np.random.default_rng(seed).lognormal(0, 0.8, N).clip(max=3.6)
results = pd.DataFrame(columns=["blocks", "change", "head_at_well"], dtype=float)
mean, m2 = np.zeros(SHAPE), np.zeros(SHAPE)
chain = []

for i in range(N):
    k = conductivity(i)
    head = np.tile(np.linspace(52.0, 48.0, SHAPE[1]), (SHAPE[0], 1))
    change, blocks = np.inf, 0
    while change > TOLERANCE and blocks < MAX_BLOCKS:
        change = relax(head, k, seconds[i])
        blocks += 1
    if change > TOLERANCE:
        print(f"realisation {i}: not converged, last change {change:.2e} m")
    chain.append(blocks * seconds[i])

    results.loc[i] = [blocks, change, head[10, 12]]
    delta = head - mean
    mean += delta / (i + 1)
    m2 += delta * (head - mean)
    if i % 5 == 4:
        print(f"after {i + 1}: head at well {mean[10, 12]:.3f} +/- {np.sqrt(m2[10, 12] / i):.3f} m")

results.to_csv("realisations.csv", index_label="realisation")
np.savetxt("mean_head.txt", mean, fmt="%.4f")
print(results.describe().round(4))
print("digest", hashlib.sha256(mean.tobytes() + m2.tobytes()).hexdigest()[:16])
print(f"work {sum(chain):.2f}\npath {max(chain):.2f}", file=sys.stderr)
