"""An installed library that has kept an array's address reads what tasks have written there."""

import subprocess
import sysconfig
import textwrap

import numpy as np
import pytest

from tests.support.scripts import write_files

SOURCE = """
#include <Python.h>
#include <numpy/ndarraytypes.h>

static struct { double *items; } *solver;

static PyObject *attach(PyObject *module, PyObject *array) {
    solver = malloc(sizeof *solver);
    solver->items = PyArray_DATA((PyArrayObject *)array);
    Py_RETURN_NONE;
}
static PyObject *report(PyObject *module, PyObject *unused) {
    return PyFloat_FromDouble(solver->items[0]);
}
static PyMethodDef functions[] = {
    {"attach", attach, METH_O}, {"report", report, METH_NOARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "solver._core", NULL, -1, functions};
PyMODINIT_FUNC PyInit__core(void) { return PyModule_Create(&definition); }
"""
PACKAGE = """
    import numpy as np
    from solver._core import attach, report

    def ask(function):
        attach(function())

    def attach_all(fields):
        attach(fields["heat"])

    class Model:
        @property
        def state(self):
            self.state = np.full(4, 0.0)
            return self.kept

        @state.setter
        def state(self, array):
            self.kept = array
            attach(array)
"""
SCRIPT = """
import numpy as np
import solver
import tessel

@tessel.task
def step(state: tessel.ReadWrite):
    state += 1
@tessel.task
def add(state: tessel.Accumulate):
    state += 1

for late in False, True:
    state = np.zeros(4)
    if late:
        {}
    for call in step, add:
        call(state)
        if late:
            print({})
"""
WAYS = [
    "solver.attach(state)",
    "solver.attach(state[2:])",
    "solver.attach_all({'heat': state})",
    "solver.ask(lambda: state)",
    "solver.Model().state = state",
    "model = solver.Model(); state = model.state",
]


@pytest.fixture(scope="module")
def installed(tmp_path_factory):
    packages = tmp_path_factory.mktemp("installed") / "site-packages"
    write_files(packages, {"solver/__init__.py": textwrap.dedent(PACKAGE)})
    headers = [f"-I{path}" for path in (sysconfig.get_path("include"), np.get_include())]
    command = ["cc", "-shared", "-fPIC", *headers, "-xc", "-", "-o", packages / "solver/_core.so"]
    subprocess.run(command, input=SOURCE, text=True, check=True, capture_output=True)
    return {"PYTHONPATH": str(packages)}


@pytest.mark.parametrize("way", WAYS)
def test_it_sees_each_write(way, installed, cluster, tmp_path):
    write_files(tmp_path, {"script.py": SCRIPT.format(way, "solver.report()")})
    outcome = cluster.runner.run(tmp_path, env=installed)
    assert (outcome.status, outcome.stdout) == (0, "1.0\n2.0\n"), str(outcome)
