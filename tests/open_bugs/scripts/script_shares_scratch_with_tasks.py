#: Correct scripts that are refused
#: The script and its tasks call one routine that keeps scratch space in its library, as `scipy.io.savemat` does. Call it only in tasks.
#: Shows: mat_tag changed, and the script reads it
"""Nothing shows that the routine overwrites what it has read."""

import io

import numpy as np
import scipy.io

from tessel import task


def export(size):
    scipy.io.savemat(file := io.BytesIO(), {"tas": np.eye(size)})
    return len(file.getvalue())


print(task(export)(2), export(3))
