#: Wrong answers
#: A task misses what an accumulator's own `add` does to its operands. Declare it `ReadWrite`.
#: Shows: another stdout: exit status 0
"""An accumulator's `add` draws from a generator that the task hands it, and cleans the field in place.

Each `add` of a task draws the same number, and the task goes on with the uncleaned field.
It passes with `ReadWrite`.
"""

import numpy as np

from tessel import Accumulate, ReadWrite, task


class Sample:
    def __init__(self):
        self.points = []

    def add(self, field, rng):
        field[np.isnan(field)] = 0
        self.points.append(float(rng.choice(field)))


@task
def run(sample: Accumulate[Sample], member):
    rng, field = np.random.default_rng(member), np.append(np.arange(99.0), np.nan)
    for _ in range(3):
        sample.add(field, rng)
    return float(field.mean())


sample = Sample()
print([run(sample, member) for member in range(2)], sample.points)
