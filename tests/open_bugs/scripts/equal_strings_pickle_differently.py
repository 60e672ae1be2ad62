#: Wrong answers
#: A tuple that holds more than numbers and strings comes back as a copy, which shows in a pickle's bytes. At a plain prompt,
#: `is` on equal values can be wrong. A cached NaN object is split if it is in a set or is a key, or if its property's owner
#: has changed. It is taken for the one before if a task has deleted the property. That shows in a container's `in`, `count`
#: and `==`. Compare values, and use `isnan`.
#: Shows: another stdout: exit status 0
"""Three tasks keep a tuple of paths."""

import pickle
from pathlib import Path

from tessel import sync, task


@task
def wrap(item):
    return [item]


folders = Path("input"), Path("output")
print(len(pickle.dumps(sync([wrap(folders) for _ in range(3)]))))
