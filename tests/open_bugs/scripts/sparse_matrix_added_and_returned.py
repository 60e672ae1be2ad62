"""A task adds a sparse matrix to its written array with `+=`, and returns that name."""

import numpy as np
from scipy import sparse

from tessel import ReadWrite, task


@task
def add(jacobian: ReadWrite[np.ndarray]):
    jacobian += sparse.eye_array(2)
    return jacobian


print(add(np.eye(2)))
