#: Correct scripts that are refused
#: `x += y; return x`, if a helper makes a sparse `y`.
#: Shows: add returns `jacobian`
"""A task adds a sparse matrix that a helper makes to its argument, and returns the sum."""

import numpy as np
from scipy import sparse

from tessel import ReadWrite, task


def coupling():
    return sparse.eye_array(2)


@task
def add(jacobian: ReadWrite):
    jacobian += coupling()
    return jacobian


print(add(np.eye(2)))
