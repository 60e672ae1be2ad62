"""A loop that overwrites one buffer and one path, each followed by a reader.

Without renaming, every task would wait for the one before.
"""

import numpy as np
from stopwatch import Run, pause

import tessel
from tessel import ReadFile, Write, WriteFile


@tessel.task
def fill_buffer(buffer: Write[np.ndarray], number, seconds):
    pause(seconds)
    buffer[:] = np.random.default_rng(number).random(buffer.shape)


@tessel.task
def read_buffer(buffer, seconds):
    pause(seconds)
    return float(buffer.sum())


@tessel.task
def fill_file(path: WriteFile, number, seconds):
    pause(seconds)
    np.save(path, np.random.default_rng(number).normal(size=10_000))


@tessel.task
def read_file(path: ReadFile, seconds):
    pause(seconds)
    return float(np.load(path).sum())


run = Run()
buffer, sums = np.zeros(10_000), []
run.start()
for number in range(run.seed, run.seed + run.size):
    fill_buffer(buffer, number, run.seconds)
    sums.append(read_buffer(buffer, run.seconds))
    fill_file("field.npy", number, run.seconds)
    sums.append(read_file("field.npy", run.seconds))
sums = tessel.sync(sums)
run.stop()
run.rate(4 * run.size, 4 * run.size * run.seconds, 2 * run.seconds)
run.finish(sums)
