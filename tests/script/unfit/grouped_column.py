"""A column's pickle lacks the groups of its table."""

import numpy as np
from astropy.table import Table

from tessel import task


@task
def totals(column):
    return column.groups.aggregate(np.sum).tolist()


table = Table({"site": [1, 1, 2], "mm": [1.0, 2, 3]}).group_by("site")
print(totals(table["mm"]))
