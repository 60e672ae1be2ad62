#: Wrong answers
#: A grouped astropy table or column is one group in a task, so `aggregate` gives one row. Group it in the task.
#: Shows: \[2\.5\]
"""It passes if the task calls `group_by`."""

import numpy as np
from astropy.table import Table

from tessel import task


@task
def means(table):
    return table.groups.aggregate(np.mean)["flux"].tolist()


print(means(Table({"star": [1, 1, 2, 2], "flux": [1.0, 2.0, 3.0, 4.0]}).group_by("star")))
