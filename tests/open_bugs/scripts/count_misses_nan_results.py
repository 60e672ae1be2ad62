#: Wrong answers
#: `results.count(np.nan)` finds no NaN that a task returned. Sync the list first.
#: Shows: another stdout: exit status 0
"""Failed members return `np.nan`, and the script counts them with the list's own method.

It finds none. It passes with `tessel.sync(scores)` first.
"""

import numpy as np

import tessel
from tessel import task


@task
def score(member):
    return np.nan if member == 1 else 0.5 * member


scores = [score(member) for member in range(4)]
print(scores.count(np.nan))
