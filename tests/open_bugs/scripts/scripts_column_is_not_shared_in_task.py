#: Wrong answers
#: A task does not know that the script keeps a column of its frame. So its write to the frame also changes an array that
#: it has taken of that column, and `np.may_share_memory` of the two is false. Copy the array.
#: Shows: another stdout: exit status 0
import pandas as pd

from tessel import ReadWrite, task


@task
def swap(frame: ReadWrite[pd.DataFrame]):
    old = frame["a"].to_numpy()
    frame.loc[0, "a"] = 9
    print(old)


table = pd.DataFrame({"a": [1.0, 2.0], "b": [3.0, 4.0]})
column = table["a"]
swap(table)
