"""Larval drift from reef sites: a TemporaryDirectory per release, tracks loaded back in the loop, a quick plot per member, and only the well-connected releases copied out."""

import hashlib
import os
import shutil
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import matplotlib
import numpy as np
from tessel import ReadFile, WriteFile, task

matplotlib.use("Agg")
import matplotlib.pyplot as plt

size, seed = sys.argv[1], int(sys.argv[2])
releases, base = (6, 0.3) if size == "small" else (272, 1.85)
rng = np.random.default_rng(seed)
durations = np.minimum(base * (0.7 + 0.7 * rng.pareto(2.0, releases)), 3.4 * base)
reefs = {"north": (0.5, 0.8), "lagoon": (0.6, 0.45), "passage": (0.95, 0.5), "south": (1.4, 0.2)}


@task
def drift(start: ReadFile, tracks: WriteFile, stream, duration):
    if os.environ.get("BAR_PAUSE") != "0":
        time.sleep(duration)
    eddies = np.random.default_rng(stream)
    xy = [np.loadtxt(start)]
    for _ in range(60):
        x, y = np.pi * xy[-1].T
        current = np.c_[-np.sin(x) * np.cos(y), np.cos(x) * np.sin(y)]
        xy.append((xy[-1] + 0.03 * current + eddies.normal(0, 0.02, current.shape)).clip(0, (2, 1)))
    np.save(tracks, np.array(xy))


Path("figs").mkdir(exist_ok=True)
Path("keep").mkdir(exist_ok=True)
crossed, fractions = Counter(), []
for n in range(releases):
    reef = list(reefs)[n % len(reefs)]
    with tempfile.TemporaryDirectory() as tmp:
        tmp = Path(tmp)
        np.savetxt(tmp / "start.txt", rng.normal(reefs[reef], 0.03, (40, 2)))
        drift(tmp / "start.txt", tmp / "tracks.npy", [seed, n], durations[n])
        xy = np.load(tmp / "tracks.npy")
        other_gyre = (xy[-1, :, 0] > 1) != (reefs[reef][0] > 1)
        if other_gyre.mean() > 0.25:
            shutil.copy(tmp / "tracks.npy", f"keep/{reef}_{n:03d}.npy")
    crossed[reef] += int(other_gyre.sum())
    fractions.append(other_gyre.mean())
    print(f"release {n:3d} from {reef:8s} {other_gyre.mean():4.0%} cross to the other gyre")

    plt.figure(figsize=(3, 1.5))
    plt.plot(xy[:, :6, 0], xy[:, :6, 1], lw=0.5)
    plt.axis("off")
    plt.savefig(f"figs/release_{n:03d}.png", dpi=60)
    plt.close()

print("larvae exported:", crossed.most_common())
print(len(os.listdir("keep")), "releases kept")
print("digest", hashlib.sha256(np.array(fractions).tobytes() + xy.tobytes()).hexdigest()[:16])
print(f"work {durations.sum():.2f}\npath {durations.max():.2f}", file=sys.stderr)
