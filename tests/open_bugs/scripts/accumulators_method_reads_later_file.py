#: Wrong answers
#: An accumulator's own `add` reads a file as it is after the task. Declare it `ReadWrite`.
#: Shows: another stdout: exit status 0
"""An accumulator's `add` reads a file that the task writes anew for each month.

All three read the last month's. It passes with `ReadWrite`.
"""

import numpy as np

from tessel import Accumulate, ReadWrite, WriteFile, task


class Climatology:
    total = 0.0

    def add(self, path):
        self.total += float(np.load(path))


@task
def run(climatology: Accumulate[Climatology], member, history: WriteFile):
    for month in range(3):
        np.save(history, member + month)
        climatology.add(history)


climatology = Climatology()
for member in range(2):
    run(climatology, member, "history.npy")
print(climatology.total)
