#: Wrong answers
#: Compiled code that keeps an array's address, and no reference to it, misses a task's write if the address is in disguise
#: or outside `malloc`'s main heap, as in a pool of its own. `--check` finds that. Sync the array first.
#: Shows: another stdout: exit status 0
"""A made-up library notes the last field in its own pool. With an argument, this is the right twin."""

import subprocess
import sys
import sysconfig
from pathlib import Path

import numpy as np

from tessel import ReadWrite, task

SOURCE = """
#include <Python.h>
#include <sys/mman.h>
static double **pool;
static PyObject *measure(PyObject *module, PyObject *array) {
    Py_buffer view;
    if (PyObject_GetBuffer(array, &view, PyBUF_SIMPLE) < 0) return NULL;
    double *field = view.buf, drift = *pool ? *field - **pool : 0;
    *pool = field;
    PyBuffer_Release(&view);
    return Py_BuildValue("dd", *field, drift);
}
static PyMethodDef functions[] = {{"measure", measure, METH_O}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "gauge", NULL, -1, functions};
PyMODINIT_FUNC PyInit_gauge(void) {
    pool = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return PyModule_Create(&definition);
}
"""
(folder := Path("site-packages").resolve()).mkdir(exist_ok=True)
command = ["cc", "-shared", "-fPIC", f"-I{sysconfig.get_path('include')}", "-xc", "-"]
subprocess.run([*command, "-o", folder / "gauge.so"], input=SOURCE, text=True, check=True)
sys.path.append(str(folder))
import gauge  # noqa: E402


@task
def step(state: ReadWrite[np.ndarray]):
    state += 10


wanted, states = (0 if sys.argv[1:] else 1), []
for member in range(4):
    states.append(state := np.full(3, float(member)))
    print(gauge.measure(state)[wanted])
    step(state)
