"""Tasks that do little but make large outputs, as objects or as files.

The clock stops when all are stored. Other tasks then read them back, for the answer.
"""

import numpy as np
from stopwatch import Run

import tessel
from tessel import ReadFile, WriteFile


def field(number, size):
    return np.arange(number, number + size // 8, dtype=np.uint64)


@tessel.task
def make_object(number, size):
    return field(number, size)


@tessel.task
def make_file(path: WriteFile, number, size):
    field(number, size).tofile(path)


@tessel.task
def sum_object(array):
    return int(array.sum())


@tessel.task
def sum_file(path: ReadFile):
    return int(np.fromfile(path, np.uint64).sum())


def make(number):
    if not run.as_files:
        return make_object(number, run.output_bytes)
    path = tessel.scratch("field.bin")
    make_file(path, number, run.output_bytes)
    return path


run = Run()
run.start()
outputs = [make(number) for number in range(run.seed, run.seed + run.size)]
tessel.barrier()
wall = run.stop()
read = sum_file if run.as_files else sum_object
sums = tessel.sync([read(output) for output in outputs])
run.finish(sums, output_mb_per_s=run.size * run.output_bytes / 1e6 / wall)
