"""Salt intrusion in an estuary: raw output in `tessel.scratch`, a shell command and a gzip per member, one log that every member appends to, and an Accumulate histogram."""

import glob
import hashlib
import os
import subprocess
import sys
import time

import numpy as np
import tessel
from tessel import Accumulate, ReadFile, WriteFile, task

size = sys.argv[1]
seed = int(sys.argv[2])
nrun = {"small": 10, "medium": 420}[size]
tscale = {"small": 0.2, "medium": 0.95}[size]
BINS = np.arange(0, 101, 5)


def wait(t):
    if os.environ.get("BAR_PAUSE") != "0":
        time.sleep(t)


@task
def simulate(discharge, dispersion, raw: WriteFile, t):
    wait(t)
    hours = np.arange(240)
    tide = 4 * np.sin(2 * np.pi * hours / 12.42) + 1.5 * np.sin(2 * np.pi * hours / 12.0)
    length = 8000 * dispersion / discharge * np.log(35 / 0.5) / 1000
    np.save(raw, np.maximum(length + tide, 0))


@task
def extract(raw: ReadFile, table: WriteFile, t):
    wait(t)
    front = np.load(raw)
    np.savetxt(table, np.c_[np.arange(front.size), front], fmt="%d %.3f")


@task
def tally(hist: Accumulate[np.ndarray], raw: ReadFile):
    hist += np.histogram(np.load(raw), BINS)[0]


os.makedirs("fronts", exist_ok=True)
gen = np.random.default_rng(seed)
times = tscale * np.minimum(gen.lognormal(0, 0.8, (nrun, 1)), 5.4) * [1.0, 0.25]
hist = np.zeros(len(BINS) - 1, int)

for run in range(nrun):
    q, d = gen.lognormal(5.8, 0.5), gen.uniform(200, 500)
    raw = tessel.scratch("raw.npy")
    table = f"fronts/run{run:04d}.dat"
    simulate(q, d, raw, times[run, 0])
    extract(raw, table, times[run, 1])
    tally(hist, raw)

    # hours for which the salt front is above the drinking-water intake at km 40
    closed = int(subprocess.check_output(f"awk '$2 > 40' {table} | wc -l", shell=True))
    subprocess.run(["gzip", "-nf", table], check=True)
    with open("intake.log", "a") as log:
        log.write(f"{run} {q:.1f} {closed}\n")
    if closed:
        print(f"run {run}: Q = {q:.0f} m3/s, intake closed for {closed} h")

print(
    len(glob.glob("fronts/*.dat.gz")),
    "runs stored; hours by 5 km reach:",
    tessel.sync(hist).tolist(),
)
with open("intake.log", "rb") as log:
    print("digest", hashlib.sha256(log.read() + hist.tobytes()).hexdigest()[:16])
print(f"work {times.sum():.2f}\npath {times.sum(axis=1).max():.2f}", file=sys.stderr)
