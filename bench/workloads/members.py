"""Millions of tiny read-write steps, written member by member.

With `seconds`, every member first waits for one task that sleeps that long for each task of the
run, so that the calls pile up in the master as they do when submission outruns completion.
"""

from stopwatch import Run, pause

import tessel
from tessel import ReadWrite

MEMBERS = 1000
PRIME = 2**61 - 1


@tessel.task
def open_gate(seed, seconds):
    pause(seconds)
    return int(seed)  # With a bare `seed`, Tessel would know the result without waiting.


@tessel.task
def spin_up(seed, member):
    return {"hash": seed + member}


@tessel.task
def advance(state: ReadWrite[dict], step):
    state["hash"] = (state["hash"] * 31 + step) % PRIME


run = Run()
steps = -(-run.size // MEMBERS)
run.start()
gate = open_gate(run.seed, run.size * run.seconds)
states = []
for member in range(MEMBERS):
    state = spin_up(gate, member)
    for step in range(steps):
        advance(state, step)
    states.append(state)
submitting = run.elapsed()
states = tessel.sync(states)
run.stop()
run.finish(states, submit_s=submitting, submitted_per_s=MEMBERS * (steps + 1) / submitting)
