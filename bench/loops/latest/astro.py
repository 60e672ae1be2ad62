"""Astronomer: period search on 200 light curves, folded plot for the significant ones.

Work 1911 s, critical path 15 s, achievable on 32 slots 59.7 s.
"""

import os, time
from pathlib import Path
import numpy as np, matplotlib

matplotlib.use("Agg")
import matplotlib.pyplot as plt
from scipy.signal import lombscargle
from tessel import task

SCALE = float(os.environ.get("SCALE", "1"))


@task
def photometry(star):
    rng = np.random.default_rng(star)
    time.sleep(rng.uniform(1, 5) * SCALE)
    t = np.sort(rng.uniform(0, 90, 200))
    return t, rng.exponential(0.35) * np.sin(2 * np.pi * t / rng.uniform(1, 9)) + rng.normal(
        0, 1, 200
    )


@task
def search(t, flux):
    time.sleep((2 + t[100] * 1000 % 9) * SCALE)
    periods = np.linspace(1, 10, 500)
    power = lombscargle(t, flux, 2 * np.pi / periods, normalize=True)
    return periods[power.argmax()], power.max()


out = Path("plots")
out.mkdir(exist_ok=True)
found = []
for star in range(200):
    t, flux = photometry(star)
    flux = flux - np.median(flux)
    period, power = search(t, flux)
    if power > 0.18:
        print(f"KIC {star:04d}  P = {period:.3f} d  power {power:.2f}")
        found.append(period)
        fig, ax = plt.subplots(figsize=(4, 3))
        ax.plot(t % period / period, flux, ".")
        ax.set_title(f"KIC {star:04d}")
        fig.savefig(out / f"{star:04d}.png", dpi=60)
        plt.close(fig)
plt.hist(found)
plt.savefig("periods.png")
print(len(found), "variables")
