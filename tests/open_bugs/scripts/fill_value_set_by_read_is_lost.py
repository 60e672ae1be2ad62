#: Wrong answers
#: A masked array's `fill_value`, which a task's read fixes, is not fixed in the script. Set it yourself.
#: Shows: another stdout: exit status 0
"""A task calls `filled()` on a masked array of integers, which fixes the array's fill value.

The script's array does not get it, so a later result is filled with 1e20 for 999999.
It passes if the array is made with `fill_value=999999`.
"""

import numpy as np

from tessel import task


@task
def lowest(counts):
    return int(counts.filled().min())


counts = np.ma.array([1, 2], mask=[False, True])
print(lowest(counts), (counts / 2).filled())
