"""An ensemble whose members are nudged, at every step, towards the mean of them all."""

import numpy as np
from stopwatch import Run, pause

import tessel
from tessel import ReadWrite

MEMBERS, STATE_WORDS = 32, 10_000


@tessel.task
def advance(state: ReadWrite[np.ndarray], mean, seconds):
    pause(seconds)
    state += (mean - state) / 100
    return float(state.mean())


@tessel.task
def average(values):
    return sum(values) / len(values)


run = Run()
random = np.random.default_rng(run.seed)
states, mean = [random.random(STATE_WORDS) for _ in range(MEMBERS)], 0.0
run.start()
for _ in range(run.size):
    mean = average([advance(state, mean, run.seconds) for state in states])
tessel.sync(states)
run.stop()
run.rate(MEMBERS * run.size, MEMBERS * run.size * run.seconds, run.size * run.seconds)
run.finish(states)
