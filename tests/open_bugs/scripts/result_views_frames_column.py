#: Wrong answers
#: A result that shares the memory of an argument's pandas column, as by `.values` or `to_numpy`, holds a copy, even
#: after a sync. Such an array misses later writes to the frame, and `np.shares_memory` says no, in a task too. Return a copy.
#: Shows: another stdout: exit status 0
"""A task returns a column's array, and the script then writes to the frame."""

import pandas as pd

from tessel import sync, task


@task
def depths(frame):
    return frame["depth"].values


frame = pd.DataFrame({"depth": [1.0, 2.0]})
values = sync(depths(frame))
frame.loc[0, "depth"] = 9
print(values)
