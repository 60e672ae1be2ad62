"""Scripts that load compiled modules of their own."""

import shutil
import subprocess
import sysconfig

import numpy as np
import pytest

from tests.support.scripts import SCRIPT, run_with_oracle, write_files

MODULE = """
#include <Python.h>
#include <numpy/arrayobject.h>
static PyTypeObject Wide = {PyVarObject_HEAD_INIT(NULL, 0) "wide.Wide"};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "wide"};
PyMODINIT_FUNC PyInit_wide(void) {
    import_array();
    Wide.tp_base = &PyArray_Type;
    Wide.tp_basicsize = PyArray_Type.tp_basicsize + 4096;
    PyObject *module = PyModule_Create(&definition);
    PyModule_AddType(module, &Wide);
    return module;
}
"""
USE = """
import numpy as np
from tessel import *
@task
def bump(values: ReadWrite[np.ndarray]):
    values += 1
grid = np.zeros(2)
bump(grid)
sync(grid)
from wide import Wide
for _ in range(3000):
    view = grid.view(Wide)
bump(grid)
print(type(view).__name__, view.tolist())
"""


@pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
def test_compiled_array_class_is_imported_after_a_write(cluster, tmp_path):
    write_files(tmp_path, {SCRIPT: USE, "wide.c": MODULE})
    headers = [f"-I{sysconfig.get_path('include')}", f"-I{np.get_include()}"]
    subprocess.run(
        ["cc", "-shared", "-fPIC", *headers, "wide.c", "-o", "wide.so"], cwd=tmp_path, check=True
    )
    outcome = cluster.runner.run(tmp_path)
    assert outcome.stdout == "Wide [2.0, 2.0]\n", str(outcome)


@pytest.mark.skipif(not shutil.which("gfortran"), reason="It needs a Fortran compiler.")
def test_what_fortran_prints_is_shown_in_order(cluster, tmp_path):
    files = {
        "model.f90": 'subroutine step() bind(c)\nprint *, "step"\nend subroutine\n',
        SCRIPT: """
            import ctypes, os, tessel
            os.system("gfortran -shared -fPIC model.f90 -o ../model.so")
            @tessel.task
            def run(n):
                print("task", n, flush=True)
                ctypes.CDLL("../model.so").step()
            for n in range(3):
                run(n)
                ctypes.CDLL("../model.so").step()
            """,
    }
    _, outcome = run_with_oracle(cluster.runner, tmp_path, files)
    # The oracle's output goes to a file, so there gfortran holds all its text back.
    assert outcome.stdout == "".join(f"task {n}\n step\n step\n" for n in range(3)), str(outcome)
