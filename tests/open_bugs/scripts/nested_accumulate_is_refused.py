#: Correct scripts that are refused
#: `totals[name] += x` is refused for a `dict[str, Accumulate[...]]`. Use `Accumulate[dict]`.
#: Shows: looks at an Accumulate
"""`dict[str, Accumulate[np.ndarray]]`, and the task does `totals[name] += x`.

It is refused for a look. It passes with `Accumulate[dict]`.
"""

import numpy as np

from tessel import Accumulate, task


@task
def add(totals: dict[str, Accumulate[np.ndarray]], name):
    totals[name] += 1


totals = {"tas": np.zeros(2), "pr": np.zeros(2)}
for year in range(3):
    add(totals, "tas")
print(totals)
