"""Members whose run directory gains a file at each step, or whose one file gets longer."""

import os
from pathlib import Path

import numpy as np
import xxhash
from stopwatch import Run, pause

import tessel
from tessel import ReadWriteDir, ReadWriteFile


def history(seed, size):
    return np.random.SFC64(seed).random_raw(size // 8)


def add_file(folder: ReadWriteDir, seed, size, seconds):
    pause(seconds)
    history(seed, size).tofile(f"{folder}/history-{seed}")


def append(path: ReadWriteFile, seed, size, seconds):
    pause(seconds)
    with open(path, "ab") as file:
        file.write(history(seed, size))


run = Run()
# A task with a timeout is stored by itself, as a step of a minute would be.
advance = tessel.task(timeout=run.limit)(append if run.is_one_file else add_file)
top = Path("kept" if run.warm_up else "sequential")
paths = [top / f"member-{number}" for number in range(run.members_a_slot * run.slots)]
os.mkdir(top)
for path in paths:
    path.touch() if run.is_one_file else path.mkdir()
run.start()
for number, path in enumerate(paths):
    for step in range(run.size):
        seed = (run.seed + number) * run.size + step
        advance(path, seed, run.step_bytes, run.seconds)
tessel.barrier()
run.stop()
steps = len(paths) * run.size
run.rate(steps, steps * run.seconds, run.size * run.seconds)
files = sorted(path for path in top.rglob("*") if path.is_file())
answer = [xxhash.xxh3_64_hexdigest(path.read_bytes()) for path in files]
run.finish(answer, made_mb=steps * run.step_bytes / 1e6)
