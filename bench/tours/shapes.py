"""Jobs that tours must not slow down, with real workers. Each checks its answer, and is timed.

tessel up --cluster DIR --nodes 4 --slots 64
tessel run --cluster DIR bench/tours/shapes.py 256
"""

import random
import sys
import time

import numpy as np

from tessel import sync, task

SLOTS, SECONDS = int(sys.argv[1]), 0.4


def step(state, seconds):
    time.sleep(seconds)
    return state * 0.9 + 1


def exchange(left, state, right, seconds):
    time.sleep(seconds)
    return (left + 2 * state + right) / 4


def analyse(states):
    return sum(states) / len(states)


def nudge(state, mean):
    return (state + mean) / 2


def members(run, states):
    for member in range(len(states)):
        for _ in range(10):
            states[member] = run.step(states[member], run.seconds())
    return states


def time_major(run, states):
    for _ in range(10):
        states = [run.step(state, run.seconds()) for state in states]
    return states


def stencil(run, states):
    for _ in range(10):
        around = zip(states[-1:] + states[:-1], states, states[1:] + states[:1], strict=True)
        states = [run.exchange(*three, run.seconds()) for three in around]
    return states


def cycles(run, states, *, waits=False):
    for _ in range(3):
        for member in range(len(states)):
            for _ in range(4):
                states[member] = run.step(states[member], run.seconds())
        mean = run.analyse(states)
        mean = run.sync(mean) if waits else mean
        states = [run.nudge(state, mean) for state in states]
    return states


def cycles_that_wait(run, states):
    return cycles(run, states, waits=True)


class Run:
    """With tasks, or line by line and without the sleeps."""

    def __init__(self, *, is_real):
        luck, self.sync = random.Random(0), sync if is_real else lambda value: value
        self.seconds = lambda: is_real * SECONDS * luck.uniform(0.7, 1.3)
        for function in step, exchange, analyse, nudge:
            setattr(self, function.__name__, task(function) if is_real else function)


def main():
    real, plain = Run(is_real=True), Run(is_real=False)
    sync([real.step(0.0, 3 * SECONDS / 2) for _ in range(SLOTS)])  # Start the workers.
    shapes = {members: 2.2, time_major: 2.2, stencil: 1, cycles: 1.3, cycles_that_wait: 1}
    for shape, waves in shapes.items():
        states = [np.full(250, float(member)) for member in range(int(waves * SLOTS))]
        began = time.monotonic()
        got = sync(shape(real, states[:]))
        seconds = time.monotonic() - began
        assert np.array_equal(got, shape(plain, states)), shape.__name__
        print(f"{shape.__name__} {seconds:.2f} s", flush=True)


main()
