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
