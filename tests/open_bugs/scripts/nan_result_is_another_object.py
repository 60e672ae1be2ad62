"""A task returns np.nan for a member that failed, and the script filters with `is np.nan`."""

import numpy as np

from tessel import sync, task


@task
def run(member):
    return np.nan if member == 1 else float(member)


results = sync([run(member) for member in range(3)])
print(np.mean([x for x in results if x is not np.nan]), np.nan in results)
