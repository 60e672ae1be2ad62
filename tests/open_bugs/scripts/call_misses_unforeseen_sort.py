#: Wrong answers
#: If only later calls of a task sort a matrix, load a variable or fix a fill value, those already made start without that.
#: So does a later call that writes that future or gets the matrix inside it,
#: and any use of a future's variable or fill value, or of its matrix if the
#: script has not imported SciPy. Do it where you make the object.
#: Shows: another stdout: exit status 0
"""The third call should find the matrix sorted. It passes with `A.sort_indices()` before the calls."""

import os
import time
from pathlib import Path

import scipy.sparse as sp

import tessel

gate = tessel.untracked(os.path.abspath(f"../gate{os.getpid()}"))


@tessel.task
def look(A, sorts, script):
    while sorts and os.getpid() != script and not os.path.exists(gate):
        time.sleep(0.01)
    return A @ [1, 1, 1], sorts and A.max()


A = sp.csr_array(([1e16, -1e16, 1.0], [2, 1, 0], [0, 3]))
found = [look(A, sorts, os.getpid()) for sorts in (False, True, True)]
Path(gate).touch()
print(found)
