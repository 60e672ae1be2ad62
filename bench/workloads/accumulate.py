"""Tasks that all add to one float array, whose bits depend on the order of the additions."""

import numpy as np
from stopwatch import Run, pause

import tessel
from tessel import Accumulate


@tessel.task
def add(total: Accumulate[np.ndarray], number, seconds):
    pause(seconds)
    total += np.sin(np.arange(360.0) + number) * 10.0 ** (number % 7)


run = Run()
total = np.zeros(360)
run.start()
for number in range(run.seed, run.seed + run.size):
    add(total, number, run.seconds)
tessel.sync(total)
run.stop()
run.rate(run.size, run.size * run.seconds)
run.finish(total)
