"""Members step a small state, and write a field at each step, which one task adds to a total."""

import numpy as np
from stopwatch import Run, pause

import tessel
from tessel import Accumulate, ReadFile, ReadWrite, WriteFile


@tessel.task
def advance(state: ReadWrite[np.ndarray], history: WriteFile, items, seconds):
    pause(seconds)
    state[:] = np.sin(state * 3.1 + 0.7)
    np.tile(state, items // len(state)).tofile(history)


@tessel.task
def add(total: Accumulate[np.ndarray], history: ReadFile):
    total += np.fromfile(history)


@tessel.task
def add_to_year(total: Accumulate[np.ndarray], year, history: ReadFile):
    total[year] += np.fromfile(history)


run = Run()
members, items = run.members_a_slot * run.slots, run.field_bytes // 8
total = np.zeros((run.size, items) if run.by_year else items)
run.start()
for member in range(members):
    state = np.arange(1000.0) + run.seed % 1000 + member
    for year in range(run.size):
        history = tessel.scratch("history.bin")
        advance(state, history, items, run.seconds)
        if run.by_year:
            add_to_year(total, year, history)
        else:
            add(total, history)
del history
tessel.sync(total)
run.stop()
steps = members * run.size
run.rate(steps, steps * run.seconds)
run.finish(total, made_mb=steps * run.field_bytes / 1e6)
