#: Wrong answers
#: If a result holds an argument's `functools.partial`, the arguments' objects that follow it are replaced by their
#: neighbours, or the sync raises `TypeError`. Leave the `partial` out of the result.
#: Shows: lower \[1\. 1\.\]
"""It passes with `np.linalg.norm` itself as the loss."""

from functools import partial

import numpy as np

import tessel


@tessel.task
def fit(settings):
    return {**settings, "best": 0.5}


loss = partial(np.linalg.norm, ord=1)
row = tessel.sync(fit({"loss": loss, "lower": np.zeros(2), "upper": np.ones(2)}))
print("lower", row["lower"], "upper", row["upper"])
