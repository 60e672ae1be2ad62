"""Members step a large state, and write a file at each step, which one task reduces to a number."""

import numpy as np
from stopwatch import Run, pause

import tessel
from tessel import ReadFile, ReadWrite, WriteFile


@tessel.task
def spin_up(number, size):
    return np.arange(number, number + size // 8, dtype=np.uint64)


@tessel.task
def advance(state: ReadWrite[np.ndarray], history: WriteFile, seconds):
    pause(seconds)
    state *= 31
    state += 7
    state.tofile(history)


@tessel.task
def reduce(history: ReadFile):
    return int(np.fromfile(history, np.uint64).sum())


def member(number):
    state, sums = spin_up(number, run.state_bytes), []
    for _ in range(run.size):
        history = tessel.scratch("history.bin")
        advance(state, history, run.seconds)
        sums.append(reduce(history))
    return sums


run = Run()
members = run.members_a_slot * run.slots
run.start()
sums = tessel.sync([member(run.seed + number) for number in range(members)])
run.stop()
steps = members * run.size
run.rate(steps, steps * run.seconds)
run.finish(sums, made_mb=steps * run.state_bytes / 1e6)
