#: Hangs, crashes, stopped jobs and slowness
#: A NumPy function overflows the stack on an array of objects that holds futures. Sync them first.
#: Shows: RecursionError
"""Tasks write the rows of a ragged array, and the script concatenates it.

It ends with a RecursionError. It passes with `np.concatenate(list(profiles))`.
"""

import numpy as np

from tessel import ReadWrite, task


@task
def warm(profile: ReadWrite[np.ndarray]):
    profile += 1


profiles = np.array([np.zeros(2), np.zeros(3)], dtype=object)
for profile in profiles:
    warm(profile)
print(np.concatenate(profiles))
