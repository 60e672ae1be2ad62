#: Wrong answers
#: Equal strings, tuples, dates and NaNs of your own may be one object line by line and several here, or the reverse.
#: That shows in `is`, and in the bytes of a pickle, though not in what it holds. Compare values.
#: Shows: another stdout: exit status 0
"""A computed string passes through two tasks."""

import pickle

from tessel import task


@task
def wrap(item):
    return [item]


name = "ssp" + str(245)
print(len(pickle.dumps([wrap(wrap(name)) for _ in range(3)])))
