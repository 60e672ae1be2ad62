"""The freshwater flux that collapses the overturning: adaptive refinement by bisection per member, written with small functions, a cache dictionary and comprehensions."""

import hashlib
import itertools
import json
import os
import sys
import time
from collections import namedtuple

import numpy as np
from scipy.stats import qmc
from tessel import task

Member = namedtuple("Member", "name contrast gyre seconds")
MAX_FLUX, RESOLUTION = 0.48, 0.04
cache = {}


@task(returns=2)
def hose(member, flux):
    if os.environ.get("BAR_PAUSE") != "0":
        time.sleep(member.seconds)
    salinity = 0.0
    for _ in range(1500):
        salinity += 0.05 * (flux - (abs(member.contrast - salinity) + member.gyre) * salinity)
    return member.contrast - salinity, salinity


def strength(member, flux):
    if (member.name, flux) not in cache:
        cache[member.name, flux], _ = hose(member, flux)
    return cache[member.name, flux]


def refine(member, low, high):
    if high - low < RESOLUTION:
        return (low + high) / 2
    middle = (low + high) / 2
    return (
        refine(member, low, middle)
        if strength(member, middle) < 0
        else refine(member, middle, high)
    )


def threshold(member):
    if strength(member, MAX_FLUX) > 0:
        print(f"{member.name}: no collapse up to {MAX_FLUX}")
        return None
    critical = refine(member, 0.0, MAX_FLUX)
    print(f"{member.name}: collapses near {critical:.3f}")
    return critical


def design(n, median, seed):
    points = qmc.scale(qmc.LatinHypercube(2, seed=seed).random(n), [0.7, 0.0], [1.35, 0.2])
    seconds = median * np.random.default_rng([seed, 1]).lognormal(0, 0.8, n).clip(max=4)
    return [Member(f"m{i:03d}", *row) for i, row in enumerate(np.c_[points, seconds].tolist())]


members = design(*{"small": (8, 0.08), "medium": (352, 0.32)}[sys.argv[1]], int(sys.argv[2]))
thresholds = {m.name: threshold(m) for m in members}
found = sorted(t for t in thresholds.values() if t is not None)
for value, group in itertools.groupby(found):
    print(f"{value:.3f} {'#' * len(list(group))}")
with open("thresholds.json", "w") as f:
    json.dump(thresholds, f, indent=2)
print(
    "digest",
    hashlib.sha256(json.dumps([thresholds, list(cache.values())]).encode()).hexdigest()[:16],
)

chains = [m.seconds * sum(name == m.name for name, _ in cache) for m in members]
print(f"work {sum(chains):.2f}\npath {max(chains):.2f}", file=sys.stderr)
