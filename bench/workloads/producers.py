"""Producers of 1 MB blocks that are ten times as fast as their consumers.

A consumer reads two blocks, so that no block can stay in its producer's memory.
"""

import numpy as np
from stopwatch import Run, pause

import tessel

BLOCK_WORDS = 125_000


@tessel.task
def produce(number, seconds):
    pause(seconds)
    return np.arange(number, number + BLOCK_WORDS, dtype=np.uint64)


@tessel.task
def consume(block, previous, seconds):
    pause(seconds)
    return int((block ^ previous[::-1]).sum())


run = Run()
run.start()
previous, sums = produce(run.seed, run.seconds), []
for number in range(run.seed + 1, run.seed + 1 + run.size):
    block = produce(number, run.seconds)
    sums.append(consume(block, previous, 10 * run.seconds))
    previous = block
sums = tessel.sync(sums)
run.stop()
run.rate(2 * run.size, 11 * run.size * run.seconds)
run.finish(sums, written_mb=run.size * BLOCK_WORDS * 8 / 1e6)
