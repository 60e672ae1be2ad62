"""Injection and recovery of transits: the completeness map of our survey."""

import itertools
import os
import time
from collections import namedtuple

import matplotlib

matplotlib.use("Agg")
import numpy as np
from matplotlib import pyplot as plt
from tessel import task

SLEEP_SCALE = float(os.environ.get("SLEEP_SCALE", 1.0))
Detection = namedtuple("Detection", "period snr")
PERIODS = np.geomspace(1, 9, 6)
DEPTHS = np.geomspace(1e-4, 3e-3, 6)
t = np.arange(0, 27, 0.02)


def injections(n):
    rng = np.random.default_rng(5)
    for (i, period), (j, depth) in itertools.product(enumerate(PERIODS), enumerate(DEPTHS)):
        for _ in range(n):
            flux = 1 + rng.normal(0, 8e-4, t.size)
            flux[t % period < 0.1] -= depth
            yield i, j, flux


@task
def search(flux, number):
    time.sleep(SLEEP_SCALE * (0.5 + 5.5 * np.random.default_rng(number).beta(2, 2.3)))
    snr = [
        (1 - flux[t % p < 0.1].mean()) * np.sqrt((t % p < 0.1).sum()) / flux.std() for p in PERIODS
    ]
    k = int(np.argmax(snr))
    return Detection(PERIODS[k], snr[k]) if snr[k] > 5 else None


@task
def vet(flux, detection, number):
    time.sleep(SLEEP_SCALE * (0.5 + number % 7 / 4))
    inside = t % detection.period < 0.1
    odd = (t // detection.period) % 2 == 1
    return (
        "planet" if abs(flux[inside & odd].mean() - flux[inside & ~odd].mean()) < 5e-4 else "binary"
    )


found = np.zeros((6, 6), int)
tried = np.zeros_like(found)
rejected = []
for number, (i, j, flux) in enumerate(injections(15)):
    tried[i, j] += 1
    hit = search(flux, number)
    mark = "."
    if hit and np.isclose(hit.period, PERIODS[i]):
        if vet(flux, hit, number) == "planet":
            found[i, j] += 1
            mark = "+"
        else:
            rejected.append((number, round(float(hit.snr), 1)))
            mark = "x"
    print(mark, end="\n" if number % 90 == 89 else "", flush=True)

print(np.round(found / tried, 2))
print("wrongly vetoed:", rejected)
plt.pcolormesh(np.log10(DEPTHS), np.log10(PERIODS), found / tried)
plt.colorbar(label="completeness")
plt.savefig("completeness.png", dpi=80)
