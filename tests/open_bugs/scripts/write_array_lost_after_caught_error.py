"""One member fails before it touches its Write row. The script catches that, and keeps the row's fill value."""

import numpy as np

from tessel import Write, task


@task
def run(row: Write[np.ndarray], member):
    if member == 1:
        raise RuntimeError("CFL limit exceeded")
    row[:] = member


table = np.full((3, 2), np.nan)
for member in range(3):
    try:
        run(table[member], member)
    except RuntimeError:
        print("skipping", member)
print(np.nanmean(table))
