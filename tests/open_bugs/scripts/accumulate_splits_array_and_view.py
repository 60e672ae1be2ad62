#: Wrong answers
#: An array and its view become copies when a task stores both in an `Accumulate`. Declare it `ReadWrite`.
#: Shows: another stdout: exit status 0
"""A task puts an array and a view of it into an accumulator, and the script then changes the array.

The two have become copies. It passes with `ReadWrite`.
"""

import numpy as np

from tessel import Accumulate, ReadWrite, task


@task
def spin_up(fields: Accumulate[dict]):
    temperature = np.full((2, 3), 288.0)
    fields["temperature"] = temperature
    fields["surface"] = temperature[0]


fields = {}
spin_up(fields)
fields["temperature"] -= 273
print(fields["surface"])
