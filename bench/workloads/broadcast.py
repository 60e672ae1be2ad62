"""The script shares a 512 MB array, and every task sums all of it."""

import numpy as np
from stopwatch import Run

import tessel

WORDS = 64_000_000


@tessel.task
def checksum(array, number):
    return int(array.sum()) + number


run = Run()
array = np.arange(run.seed, run.seed + WORDS, dtype=np.uint64)
run.start()
shared = tessel.put(array)
futures = [checksum(shared, number) for number in range(run.size)]
submitting = run.elapsed()
sums = tessel.sync(futures)
run.stop()
run.finish(sums, share_and_submit_s=submitting)
