#: Correct scripts that are refused
#: A sync that cannot make two copies one: views of an array that you do not have, if it holds objects, overlaps another
#: in its result, or such views' gaps pass 512 MB; a view of a `StringDType` array; a field of an array
#: that holds objects; or a `defaultdict`'s new value that a second task has passed on. Have tasks return copies.
#: Shows: the script now has both
"""Two results are overlapping views of an array of objects that only tasks have had."""

import numpy as np

from tessel import sync, task


@task
def load():
    return np.array([None, "a", 2])


@task
def window(names, start):
    return names[start : start + 2]


names = load()
print(sync([window(names, 0), window(names, 1)]))
