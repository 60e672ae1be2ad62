#: Wrong answers
#: `spsolve` in a task does not sort the script's matrix, so later products differ in their last bits. Call `sort_indices`
#: first.
#: Shows: another stdout: exit status 0
"""After `spsolve(A, b)` in a task, `A @ x` has other bits than line by line.

A product of sparse matrices has unsorted indices, and `spsolve` sorts them in place. Here only the
worker's copy is sorted. It passes with `A.sort_indices()` before the loop.
"""

import numpy as np
import scipy.sparse as sp
from scipy.sparse.linalg import spsolve

from tessel import task


@task
def solve(A, b):
    return spsolve(A, b)


n, rng = 200, np.random.default_rng(0)
grad = sp.diags([-1.0, 1.0], [0, 1], shape=(n, n), format="csr")
div = sp.diags([-1.0, 1.0], [-1, 0], shape=(n, n), format="csr")
A = div @ sp.diags(rng.uniform(1, 2, n), format="csr") @ grad
for member in range(3):
    b = rng.normal(size=n)
    x = solve(A, b)
    print(f"residual {np.linalg.norm(A @ x - b):.2e}")
