"""Equal chains over 80 kB states, written member by member."""

import numpy as np
from stopwatch import Run, pause

import tessel

STATE_WORDS = 10_000


@tessel.task
def advance(state, member, step, seconds):
    pause(seconds)
    if state is None:
        state = np.arange(STATE_WORDS, dtype=np.uint64)
    return state * np.uint64(31) + np.uint64(member + step)


run = Run()
run.start()
finals = []
for member in range(run.seed, run.seed + run.members):
    state = None
    for step in range(run.size):
        state = advance(state, member, step, run.seconds)
    finals.append(state)
finals = tessel.sync(finals)
run.stop()
tasks = run.members * run.size
run.rate(tasks, tasks * run.seconds, run.size * run.seconds)
run.finish(finals)
