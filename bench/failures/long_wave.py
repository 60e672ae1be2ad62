"""One wave of a Fortran model, checked: python long_wave.py MEMBERS YEARS SECONDS [FLAG ...]

With `saves`, each member takes a checkpoint a year. With `burn` the model computes for all of a
year's time, and otherwise the task sleeps for most of it.
"""

import filecmp
import os
import subprocess
import sys
import tempfile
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


def time_steps(count):
    with tempfile.TemporaryDirectory() as folder:
        began = time.monotonic()
        run_year("model", 0, count, folder)
        return time.monotonic() - began


def is_right(member):
    with tempfile.TemporaryDirectory() as plain:
        for _ in range(YEARS):
            run_year("model", member, steps, plain)
        names = os.listdir(plain)
        same, _, _ = filecmp.cmpfiles(plain, f"m{member}", names, shallow=False)
        return sorted(same) == sorted(os.listdir(f"m{member}")) == sorted(names)


source = Path(__file__).with_name("model.f90")
subprocess.run(["gfortran", "-O2", "-o", "model", source], check=True)
cores, steps = len(os.sched_getaffinity(0)), 1000
if BURNS:  # A core is slower while the others are busy.
    with ThreadPoolExecutor(width := min(cores, MEMBERS)) as pool:
        steps = int(10**6 * SECONDS / YEARS * width / sum(pool.map(time_steps, [10**6] * width)))
tessel.sync([warm_up(number) for number in range(3 * MEMBERS)])
print("start", MEMBERS * SECONDS, SECONDS, file=sys.stderr, flush=True)
for member in range(MEMBERS):
    simulate("model", member, steps, Path(f"m{member}"))
tessel.barrier()
print("stop", file=sys.stderr, flush=True)
with ThreadPoolExecutor(cores) as pool:
    assert all(pool.map(is_right, range(MEMBERS))), "the answer is wrong"
