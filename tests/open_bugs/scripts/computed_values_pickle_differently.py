#: Wrong answers
#: A pickle's bytes can differ, though not what it holds, since equal values may be one object here and two line by line, or
#: the reverse. That concerns values that tasks compute, two equal arguments, a task's pickle of its arguments, libraries' own
#: constants and objects, tuples that hold an object with `__del__`, and results past 65,536 live futures.
#: A library's own NaN is split too. Compare what pickles load.
#: `--check` finds it.
#: Shows: another stdout: exit status 0
"""A task returns a new string twice. See journal/identity-of-immutables.md."""

import pickle

from tessel import sync, task


@task
def labels(number):
    return [f"ssp{number}"] * 2


print(len(pickle.dumps(sync(labels(245)))))
