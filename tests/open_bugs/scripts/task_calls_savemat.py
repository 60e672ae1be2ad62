#: Correct scripts that are refused
#: `scipy.io.savemat` in a task is refused. Run the same command again.
#: Shows: mat_tag changed
"""A task that calls `scipy.io.savemat` is refused: the writer's scratch array passes for a setting. 0.3.2 ran it.

It passes with `scipy.io.mmwrite` and `mmread`.
"""

import io

import numpy as np
import scipy.io

import tessel


@tessel.task
def export(member: int) -> bytes:
    scipy.io.savemat(file := io.BytesIO(), {"tas": np.eye(2) + member})
    return file.getvalue()


for content in tessel.sync([export(member) for member in range(2)]):
    print(scipy.io.loadmat(io.BytesIO(content))["tas"])
