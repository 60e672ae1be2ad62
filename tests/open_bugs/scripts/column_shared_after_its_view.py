#: Correct scripts that are refused
#: You keep a synced result that views a frame's column, a later task returns that column in a frame or series, and the
#: first frame is then written. The view can show that write before the refusal comes. Return a copy.
#: Shows: one of the two was changed
"""One task returns a column's array, and a later one the column."""

import pandas as pd

from tessel import sync, task

frame = pd.DataFrame({"depth": [1.0, 2.0]})
values = sync(task(lambda frame: frame["depth"].values)(frame))
series = sync(task(lambda frame: frame["depth"])(frame))
frame.loc[0, "depth"] = 9
print(values)
