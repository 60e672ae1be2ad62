#: Correct scripts that are refused
#: A task that gets an unsynced result and something that shares memory with it, if its worker cannot make the two one:
#: a view of a `StringDType` array or of records that hold objects; a view of a slice that merges axes or takes a field;
#: views whose gaps pass 512 MB; or a `defaultdict`'s new value. Sync the result first, or have its task return a copy.
#: Shows: they can only be copies
"""A task gets an array of texts, and a result that is a view of it."""

import numpy as np

from tessel import task


@task
def tail(names):
    return names[1:]


@task
def count(some, names):
    return len(some), len(names)


names = np.array(["a", "b", "c"], np.dtypes.StringDType())
print(count(tail(names), names))
