#: Wrong answers
#: A sync leaves two copies of one object if a write to it was pending, or if they are overlapping views of an array
#: that you no longer have, unless nearby calls of one task made them. A change to one is missed if the script
#: undoes it before its next call or `print`. Have tasks return copies.
#: Shows: another stdout: exit status 0
"""Two results are overlapping views, and the script changes one for a moment."""

import numpy as np

from tessel import barrier, sync, task


@task
def window(series, start):
    return series[start : start + 3]


@task
def tail(series):
    return series[1:]


series = np.zeros(4)
early = window(series, 0)
late = tail(series)
del series
barrier()
early, late = sync([early, late])
early += 1
seen = late.sum()
early -= 1
print(seen)
