"""Flood frequency by continuous simulation: top-level code, one generator drawn from in the loop, a CSV row, an assert and a running record per member."""

import csv
import hashlib
import os
import sys
import time

import numpy as np
from tessel import task

size, seed = sys.argv[1], int(sys.argv[2])
n_members, typical = {"small": (16, 0.2), "medium": (400, 1.2)}[size]
rng = np.random.default_rng(seed)
AREA_KM2 = 310.0


@task
def annual_maxima(rain, capacity, recession, cost):
    if os.environ.get("BAR_PAUSE") != "0":
        time.sleep(cost)
    soil = np.full(len(rain), capacity / 2)
    channel = np.zeros(len(rain))
    peak = np.zeros(len(rain))
    for today in rain.T:
        runoff = today * (soil / capacity) ** 2
        soil = np.clip(soil + today - runoff - 2.5 * soil / capacity, 0, capacity)
        channel = recession * channel + (1 - recession) * runoff
        peak = np.maximum(peak, channel)
    return peak * AREA_KM2 / 86.4


record, record_member = 0.0, None
q100s, costs = [], []
with open("flood_quantiles.csv", "w", newline="") as f:
    table = csv.writer(f)
    table.writerow(["member", "capacity_mm", "recession", "mean_annual_flood", "q100"])
    for m in range(n_members):
        capacity = rng.uniform(80, 300)
        recession = rng.uniform(0.4, 0.85)
        rain = rng.gamma(0.35, 11.0, size=(30, 365))
        costs.append(min(typical * rng.lognormal(0, 0.8), 5 * typical))

        maxima = annual_maxima(rain, capacity, recession, costs[-1])
        assert np.all(maxima > 0), f"member {m} has a dry year"

        # Gumbel fit by moments
        scale = maxima.std() * np.sqrt(6) / np.pi
        q100 = maxima.mean() + scale * (4.600 - 0.5772)
        q100s.append(q100)
        table.writerow(
            [m, f"{capacity:.1f}", f"{recession:.3f}", f"{maxima.mean():.2f}", f"{q100:.2f}"]
        )
        if maxima.max() > record:
            record, record_member = maxima.max(), m
            print(f"member {m}: new record flood, {record:.1f} m3/s")
        if (m + 1) % 8 == 0:
            print(f"{m + 1}/{n_members} done, median Q100 so far {np.median(q100s):.1f}")

low, high = np.percentile(q100s, [5, 95])
print(f"Q100 between {low:.1f} and {high:.1f} m3/s; largest flood in member {record_member}")
print("digest", hashlib.sha256(np.array(q100s).tobytes()).hexdigest()[:16])
print(f"work {sum(costs):.2f}\npath {max(costs):.2f}", file=sys.stderr)
