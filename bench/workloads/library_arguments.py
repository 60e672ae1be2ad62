"""What a call with an unchanged dataset, frame or table costs the script, beside hashing it.

Figures are medians of the calling thread's CPU time.
"""

import pickle
import statistics
import time

import numpy as np
import pandas as pd
import xarray as xr
import xxhash
from stopwatch import Run

import tessel


@tessel.task
def measure(value, number):
    return len(value) + number


def hash_whole(value, _):
    buffers = []
    data = pickle.dumps(value, 5, buffer_callback=buffers.append)
    return [xxhash.xxh3_64_intdigest(part) for part in (data, *(each.raw() for each in buffers))]


def timed(function, value):
    results, seconds = [], []
    for number in range(run.size):
        began = time.thread_time()
        results.append(function(value, number))
        seconds.append(time.thread_time() - began)
    return tessel.sync(results), 1e6 * statistics.median(seconds)


run = Run()
random = np.random.default_rng(run.seed)
fields = {name: (("time", "lat", "lon"), random.random((12, 90, 180))) for name in "abc"}
months = pd.date_range("2000", periods=12, freq="MS")
days = xr.date_range("1850", periods=1980, calendar="noleap", use_cftime=True)
VALUES = {
    "dataset": xr.Dataset(
        fields, {"time": months, "lat": np.arange(90.0), "lon": np.arange(180.0)}
    ),
    "dates": xr.Dataset({"a": ("time", random.random(1980))}, {"time": days}),
    "frame": pd.DataFrame({"a": random.random(10_000), "name": [f"s{i}" for i in range(10_000)]}),
    "stations": [{"id": f"s{i}", "lat": i * 0.1, "lon": i * 0.2} for i in range(1000)],
}

answers, costs = [], {}
run.start()
for kind, value in VALUES.items():
    answer, costs[f"{kind}_us"] = timed(measure, value)
    _, costs[f"{kind}_hash_us"] = timed(hash_whole, value)
    answers.append(answer)
run.stop()
run.finish(answers, **costs)
