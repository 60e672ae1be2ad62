#: Wrong answers
#: Several calls return the very array that a `functools.cache` holds. Each result is a copy of its own, so a change of one does not
#: show in the others. Return a copy.
#: Shows: another stdout: exit status 0
import functools

import numpy as np

from tessel import sync, task


@functools.cache
def climatology():
    return np.ones(4)


@task
def baseline(member):
    return climatology()


results = sync([baseline(member) for member in range(4)])
results[0] += 1
print(results[-1])
