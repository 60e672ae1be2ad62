"""One huge version, made on a node, and many readers that each sum their own slice of it.

The clock starts once the version is stored.
"""

import numpy as np
from stopwatch import Run, pause

import tessel


@tessel.task
def make(seed, size):
    return np.arange(seed, seed + size // 8, dtype=np.uint64)


@tessel.task
def read(array, reader, readers, seconds):
    pause(seconds)
    width = len(array) // readers
    return int(array[reader * width : (reader + 1) * width].sum())


run = Run()
array = make(run.seed, run.version_bytes)
tessel.barrier()
run.start()
sums = tessel.sync([read(array, reader, run.size, run.seconds) for reader in range(run.size)])
run.stop()
run.rate(run.size, run.size * run.seconds)
run.finish(sums)
