"""How fast a sum's waiting updates are applied, once the first lets them go.

That is the end of every sum that goes member by member. The two rates are of this end alone.
"""

import os
import time

import numpy as np
from stopwatch import Run

import tessel
from tessel import Accumulate


@tessel.task
def straggle(gate):
    while os.path.exists(gate):
        time.sleep(0.002)
    return 0


@tessel.task
def add(total: Accumulate[np.ndarray], number, repeats):
    total += np.tile(np.sin(np.arange(251) * 0.37 + number) * 10.0 ** (number % 7), repeats)
    return number


run = Run()
run.start()
gate, repeats = tessel.untracked(os.path.abspath("gate")), run.field_bytes // 2008
if run.warm_up:  # Not in the sequential run.
    os.mknod(gate)
total = np.zeros(251 * repeats)
add(total, straggle(gate), repeats)
tessel.sync([add(total, number, repeats) for number in range(1, run.size)])
began = run.elapsed()
if run.warm_up:
    os.remove(gate)
tessel.sync(total)
seconds = run.stop() - began
run.finish(
    total, gb_per_s=run.size * total.nbytes / 1e9 / seconds, us_an_update=1e6 * seconds / run.size
)
