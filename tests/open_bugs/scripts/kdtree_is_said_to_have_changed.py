#: Correct scripts that are refused
#: A task that queries a `cKDTree` and fills any other cache is refused as changing it. Build the tree in the task.
#: Varies: it depends on addresses.
#: Shows: changed the global `tree`
"""A task only queries a k-d tree, and is refused for having changed it.

Any cache that the task fills, here the index's, has the tree compared with a copy. It passes with
`obs.iloc[6:7]` for the July rows.
"""

import numpy as np
import pandas as pd
from scipy.spatial import cKDTree

from tessel import task

rng = np.random.default_rng(1)
tree = cKDTree(rng.random((300, 2)))
obs = pd.DataFrame(rng.random((12, 300)), index=pd.date_range("2000", periods=12, freq="MS"))


@task
def july(x, y):
    _, station = tree.query([x, y])
    return obs[obs.index.month == 7][station].mean()


print([july(x, 0.5) for x in (0.3, 0.4, 0.5)])
