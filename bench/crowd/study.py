"""One researcher's ensemble: study.py MEMBERS YEARS SECONDS SEED MEGABYTES.

Steps sleep, and grow to MEGABYTES as they do. The benchmark turns a comment such as `# top: LINE`
into that line, if `--libraries` has that value.
"""

import hashlib
import sys
import time

import numpy as np

import tessel
from tessel import ReadFile, ReadWrite, WriteFile, task

# top: import pandas, scipy.stats, xarray

MEMBERS, YEARS, SEED, MEGABYTES = (int(sys.argv[at]) for at in (1, 2, 4, 5))
SECONDS = float(sys.argv[3])


@task
def spin_up(member):
    return np.arange(250) * 1e-3 + member * 0.37 + SEED


@task
def step(state: ReadWrite[np.ndarray], year, seconds, history: WriteFile):
    # inside: import pandas, scipy.stats, xarray
    fields = []
    for _ in range(8):
        time.sleep(seconds / 8)
        fields.append(np.ones(MEGABYTES * 2**20 // 64 if seconds else 0))
    state *= 0.99
    state += year * 0.1
    # top, inside: state += float(xarray.DataArray(state).mean()) + scipy.stats.skew(state) * 0
    state.tofile(history)


@task
def diagnose(history: ReadFile):
    return float(np.fromfile(history)[-1])


lengths = np.random.default_rng(SEED).uniform(0.7, 1.3, (MEMBERS, YEARS)) * SECONDS
peaks = []
for member in range(MEMBERS):
    state = spin_up(member)
    for year, seconds in enumerate(lengths[member].tolist()):
        step(state, year, seconds, "history.bin")
        peaks.append(diagnose("history.bin"))
print(hashlib.sha256(np.array(tessel.sync(peaks)).tobytes()).hexdigest()[:16])
