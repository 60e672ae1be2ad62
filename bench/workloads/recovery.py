"""Two members a slot, each synced after every step, while the harness may fail or slow a node.

`running_again_s` is the longest that any step took from its call to the start of the attempt that
counted. It includes the usual wait for a slot, which the run without a fault shows.
"""

import time

import numpy as np
from stopwatch import Run, pause

import tessel
from tessel import ReadWrite

STATE_WORDS = 10_000


@tessel.task
def advance(state: ReadWrite[np.ndarray], step, seconds):
    started = time.time()
    pause(seconds, sliced=True)
    state *= np.uint64(31)
    state += np.uint64(step)
    return started, int(state.sum())


def collect(called, future):
    began = run.elapsed()
    started, checksum = tessel.sync(future)
    waits.append(run.elapsed() - began)
    delays.append(started - called)
    checksums.append(checksum)


run = Run()
members = 2 * run.slots
states = [np.arange(STATE_WORDS, dtype=np.uint64) + run.seed + member for member in range(members)]
pending, waits, delays, checksums = [], [], [], []
run.start()
for step in range(run.size):
    for state in states:
        if len(pending) == members:
            collect(*pending.pop(0))
        pending.append((time.time(), advance(state, step, run.seconds)))
for called, future in pending:
    collect(called, future)
run.stop()
run.rate(len(waits), len(waits) * run.seconds)
slowest = sorted(waits)[-max(1, len(waits) // 100) :]
run.finish(
    checksums,
    running_again_s=max(delays),
    sync_p99_ms=1e3 * slowest[0],
    slowest_syncs_mean_ms=1e3 * sum(slowest) / len(slowest),
    longest_sync_s=slowest[-1],
)
