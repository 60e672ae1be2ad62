#: Wrong answers
#: A task that sorts a sparse matrix, or loads a dataset, does not do so for others if that is a future. Sync it first.
#: Shows: another stdout: exit status 0
"""`max` sorts the matrix that another task has made. It passes with `A = sync(assemble())`."""

import scipy.sparse as sp

from tessel import sync, task


@task
def assemble():
    return sp.csr_array(([1e16, -1e16, 1.0], [2, 1, 0], [0, 3]))


@task
def largest(A):
    return A.max()


A = assemble()
print(largest(A), sync(A) @ [1, 1, 1])
