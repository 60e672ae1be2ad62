"""One serial chain of small updates to a 100 MB array."""

import numpy as np
from stopwatch import Run

import tessel
from tessel import ReadWrite

WORDS = 12_500_000


@tessel.task
def update(total: ReadWrite[np.ndarray], number):
    # Each link reads what the last one wrote, so that a wrong order gives a wrong answer.
    total[number * 7919 % WORDS] += total[(number - 1) * 7919 % WORDS] / 2 + number


run = Run()
total = np.random.default_rng(run.seed).random(WORDS)
run.start()
for number in range(run.size):
    update(total, number)
tessel.sync(total)
run.finish(total, us_per_link=1e6 * run.stop() / run.size)
