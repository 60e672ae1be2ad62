#: Wrong answers
#: A task's warning filter does not apply to its update of an `Accumulate`. Use `np.errstate`.
#: Shows: another status: exit status 0
"""A task turns warnings into errors around its update, and the sum overflows.

Line by line the script stops. Here it prints `inf`, with status 0. It passes with `ReadWrite`.
"""

import warnings

import numpy as np

from tessel import Accumulate, ReadWrite, task


@task
def add(total: Accumulate[np.ndarray], field):
    with warnings.catch_warnings():
        warnings.simplefilter("error")
        total += field


total = np.zeros(2, np.float32)
for member in range(3):
    add(total, np.full(2, 2e38, np.float32))  # fails here
print(total)
