"""A compiled routine gets a Write argument inside a structure, and reads its old value."""

import ctypes
import os
import subprocess

import numpy as np

from tessel import Write, sync, task

source = "void keep(double **out, double x) { if (!(**out > x)) **out = x; }"
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", "model.so"], input=source, text=True)
model = ctypes.CDLL(os.path.abspath("model.so"))


@task
def keep(out: Write[np.ndarray], x):
    state = {"peak": out}
    addresses = [field.ctypes.data for field in state.values()]
    model.keep((ctypes.c_void_p * 1)(*addresses), ctypes.c_double(x))


peak = np.array([9.0])
keep(peak, 2.0)
print(sync(peak))
