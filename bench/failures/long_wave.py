"""One wave of a Fortran model, checked: python long_wave.py MEMBERS YEARS SECONDS [FLAG ...]

With `saves`, each member takes a checkpoint a year. With `burn` the model computes for all of a
year's time, and otherwise the task sleeps for most of it. A computing member's length is what
it takes with no Tessel, while all others run too.
"""

import os
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tessel
from tessel import ReadFile, WriteDir

MEMBERS, YEARS = map(int, sys.argv[1:3])
SECONDS, SAVES, BURNS = float(sys.argv[3]), "saves" in sys.argv, "burn" in sys.argv


def run_year(model, member, steps, folder):
    words = [Path(model).resolve(), str(member), str(steps)]
    subprocess.run(words, cwd=folder, stdout=subprocess.DEVNULL, check=True)


@tessel.task
def warm_up(number):
    time.sleep(0.3)


@tessel.task
def simulate(model: ReadFile, member, steps, folder: WriteDir):
    os.makedirs(folder, exist_ok=True)
    for _ in range(len(list(folder.glob("history.*"))), YEARS):
        run_year(model, member, steps, folder)
        time.sleep(0 if BURNS else SECONDS / YEARS)
        if SAVES:
            tessel.checkpoint()


def run_plainly(member, years, steps, folder):
    """Return the seconds that it takes with no Tessel."""
    os.makedirs(folder)
    began = time.monotonic()
    for _ in range(years):
        run_year("model", member, steps, folder)
    return time.monotonic() - began


source = Path(__file__).with_name("model.f90")
subprocess.run(["gfortran", "-O2", "-o", "model", source], check=True)
steps = int(10**6 * SECONDS / YEARS / run_plainly(0, 1, 10**6, "trial")) if BURNS else 1000
with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
    times = pool.map(lambda m: run_plainly(m, YEARS, steps, f"plain/m{m}"), range(MEMBERS))
    length = statistics.median(times) if BURNS else SECONDS
tessel.sync([warm_up(number) for number in range(3 * MEMBERS)])
print("start", MEMBERS * length, length, file=sys.stderr, flush=True)
for member in range(MEMBERS):
    simulate("model", member, steps, Path(f"waved/m{member}"))
tessel.barrier()
print("stop", file=sys.stderr, flush=True)
assert not subprocess.run(["diff", "-r", "plain", "waved"]).returncode, "the answer is wrong"
