#: Wrong answers
#: A task's write to a column of objects, dates, categories or nullable numbers misses its `.values` in the script. And if
#: a result shares a column, a nullable one's `to_numpy()` can wrongly see a write, and a task's write to the array behind
#: a frame with `copy=False` misses that result. Copy the array.
#: Shows: another stdout: exit status 0
"""The script keeps the array of a column of dates, and a task writes the frame."""

import pandas as pd

from tessel import ReadWrite, sync, task


@task
def repeat(frame: ReadWrite[pd.DataFrame]):
    frame.loc[0, "day"] = frame.loc[1, "day"]


frame = pd.DataFrame({"day": pd.to_datetime(["2020-01-01", "2020-01-02"])})
days = sync(task(lambda frame: frame["day"].values)(frame))
repeat(frame)
print(sync(frame), days)
