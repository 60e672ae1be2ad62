import io

import numpy as np
import scipy.io

from tessel import task


def export(size):
    scipy.io.savemat(file := io.BytesIO(), {"tas": np.eye(size)})
    return len(file.getvalue())


print(task(export)(2), export(3))
