#: Wrong answers
#: Equal strings, tuples, dates and NaNs of your own may be one object line by line and several here, or the reverse.
#: That shows in `is`, and in the bytes of a pickle, though not in what it holds. For a NaN it also shows in a
#: container's `in`, `count` and `==`. Compare values, and use `np.nan` or `math.nan`.
#: Shows: another stdout: exit status 0
"""A task computes a string, and three others keep it."""

import pickle

from tessel import task


@task
def wrap(item):
    return [item]


@task
def label(number):
    return f"ssp{number}"


name = label(245)
print(len(pickle.dumps([wrap(name) for _ in range(3)])))
