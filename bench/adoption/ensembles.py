"""ensembles.py SHAPE CALLS SECONDS: loops that wait for each member, for a large cluster.

Tasks sleep for 0.7 to 1.3 times SECONDS, or not at all with BAR_PAUSE=0. Standard error ends with
`work`, the sum of those times, and `path`, the longest member's.
"""

import hashlib
import os
import random
import sys
import time
from pathlib import Path

import numpy as np

from tessel import ReadFile, ReadWrite, WriteFile, task

SHAPE, CALLS, SECONDS = sys.argv[1], int(sys.argv[2]), float(sys.argv[3])
CELLS, STEPS = 2000, 3


def pause(seconds):
    time.sleep(seconds * (os.environ.get("BAR_PAUSE") != "0"))


def seconds_for(member, step):
    return SECONDS * random.Random(member * STEPS + step).uniform(0.7, 1.3)


@task
def simulate(member):
    pause(seconds_for(member, 0))
    return float(np.random.default_rng(member).normal(size=CELLS).mean())


@task
def model(namelist: ReadFile, out: WriteFile):
    member = int(namelist.read_text().split()[-1])
    pause(seconds_for(member, 0))
    np.save(out, np.random.default_rng(member).normal(size=CELLS))


@task
def advance(state: ReadWrite, member, step):
    pause(seconds_for(member, step))
    state += np.random.default_rng([member, step]).normal(size=CELLS)
    return float(state.mean())


def printed(member):
    """One call, whose result is printed."""
    return f"{simulate(member):.6f}"


def files(member):
    """The script writes a namelist, and reads the output."""
    namelist, out = Path(f"member{member}.nml"), Path(f"member{member}.npy")
    namelist.write_text(f"member = {member}\n")
    model(namelist, out)
    return f"{np.load(out).mean():.6f}"


def steps(member):
    """Several calls, and then one wait."""
    state = np.zeros(CELLS)
    for step in range(STEPS):
        mean = advance(state, member, step)
    return f"{mean:.6f}"


def legs(member):
    """A wait after each call, so that each member needs a scout of its own."""
    state = np.zeros(CELLS)
    for step in range(STEPS):
        if abs(mean := advance(state, member, step)) > 1:
            return "blown up"
    return f"{mean:.6f}"


length = STEPS if SHAPE in ("steps", "legs") else 1
run_member, digest, paths = globals()[SHAPE], hashlib.sha256(), []
for member in range(CALLS // length):
    print(member, text := run_member(member))
    digest.update(text.encode())
    paths.append(sum(seconds_for(member, step) for step in range(length)))
print("digest", digest.hexdigest()[:16])
print(f"work {sum(paths):.2f}\npath {max(paths):.2f}", file=sys.stderr)
