#: Hangs, crashes, stopped jobs and slowness
#: Pure tasks on an `Int64` column can be said to depend on state in pandas. Run the same command again.
#: Varies: it depends on which worker gets a call.
#: Shows: has left in pandas
"""Three pure tasks in a row work on a frame with a nullable column.

The job stops, and says that `label` depends on what another process has left in pandas.
It passes with `dtype="float64"`.
"""

import pandas as pd

from tessel import task


@task
def halve(table):
    return table / 2


@task
def fill(table):
    return table.fillna(0)


@task
def label(table):
    return table.assign(member=1).copy()


table = pd.DataFrame({"days": [1, None, 3]}, dtype="Int64")
print(label(fill(halve(table))))
