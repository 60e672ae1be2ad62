#: Wrong answers
#: A frame or series in a result has a copy of the columns that it shares with an argument. That shows only in the arrays
#: of either, as from `.values`: `np.shares_memory` says no, an array can wrongly see or miss a write to its frame, and a
#: write through one misses the other frame. A returned `.values` of an Arrow column, such as text, is a copy too.
#: Return a copy.
#: Shows: another stdout: exit status 0
"""A task returns a column, so pandas should keep a write to the frame from the column's array."""

import pandas as pd

from tessel import sync, task


@task
def depths(frame):
    return frame["depth"]


frame = pd.DataFrame({"depth": [1.0, 2.0]})
values, series = frame["depth"].values, sync(depths(frame))
frame.loc[0, "depth"] = 9
print(values)
