"""A long run that makes far more versions than it keeps, for the harness to watch.

Each step reads a neighbour's state, so that states must be stored and then freed.
"""

import numpy as np
from stopwatch import Run, pause

import tessel
from tessel import ReadWrite

MEMBERS, STATE_WORDS = 64, 2_000


@tessel.task
def advance(state: ReadWrite[np.ndarray], neighbour, seconds):
    pause(seconds)
    state *= 0.75
    state += neighbour[::-1] / 4


run = Run()
random = np.random.default_rng(run.seed)
states = [random.random(STATE_WORDS) for _ in range(MEMBERS)]
order = [*range(0, MEMBERS, 2), *range(1, MEMBERS, 2)]
run.start()
for _ in range(run.size):
    for member in order:
        advance(states[member], states[member - 1], run.seconds)
tessel.sync(states)
run.stop()
run.rate(MEMBERS * run.size, MEMBERS * run.size * run.seconds)
run.finish(states)
