#: Correct scripts that are refused
#: A frame or series in a result shares a column with an argument, and an array of it, as from `.values`, could tell that
#: it is a copy. That is so if you ask `np.shares_memory` or `is`, or write through the array. It is so too if either frame is
#: written while an array of the other outlives its frame or is an unsynced result. A write under an array that you keep
#: is refused if a task makes it, or if that block was written before. Return a copy, or copy the array.
#: Shows: one of the two was changed
"""A task writes a frame while the script has an array of a column, and a result has that column."""

import pandas as pd

from tessel import ReadWrite, sync, task


@task
def deepen(frame: ReadWrite[pd.DataFrame]):
    frame.loc[0, "depth"] = 9


frame = pd.DataFrame({"depth": [1.0, 2.0]})
values, series = frame["depth"].values, task(lambda frame: frame["depth"])(frame)
deepen(frame)
print(sync(frame), values)
