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
static uintptr_t disguised;

static PyObject *own(PyObject *module, PyObject *array) {
    disguised = ~(uintptr_t)PyArray_DATA((PyArrayObject *)Py_NewRef(array));
    Py_RETURN_NONE;
}
static PyObject *report_owned(PyObject *module, PyObject *unused) {
    return PyFloat_FromDouble(*(double *)~disguised);
}
static void **chain;

static PyObject *bury(PyObject *module, PyObject *array) {
    chain = PyArray_DATA((PyArrayObject *)array);
    for (int depth = 0; depth < 9; depth++) {
        void **block = calloc(9000, sizeof *block);
        *block = chain;
        chain = block;
    }
    Py_RETURN_NONE;
}
static PyObject *dig(PyObject *module, PyObject *unused) {
    return PyFloat_FromDouble(**********(double **********)chain);
}
static PyMethodDef functions[] = {
    {"bury", bury, METH_O}, {"dig", dig, METH_NOARGS},
    {"own", own, METH_O}, {"report_owned", report_owned, METH_NOARGS},
    {"attach", attach, METH_O}, {"report", report, METH_NOARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "solver._core", NULL, -1, functions};
PyMODINIT_FUNC PyInit__core(void) { return PyModule_Create(&definition); }
"""
PACKAGE = """
    import ctypes
    import numpy as np
    from solver._core import attach, bury, dig, own, report, report_owned

    def peek(text):
        return ctypes.c_double.from_address(int(text, 16)).value

    def follow(text):
        return ctypes.cast(int(text, 16), ctypes.POINTER(ctypes.c_double))[0]

    def ask(function, keep=attach):
        keep(function())

    def use(array, *, keep):
        if keep:
            attach(array)

    def point(array, *, keep):
        global address
        address = keep and array.ctypes.data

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


@pytest.fixture
def check(installed, cluster, tmp_path):
    def run(script, expected="1.0\n2.0\n"):
        write_files(tmp_path, {"script.py": script})
        outcome = cluster.runner.run(tmp_path, env=installed)
        assert (outcome.status, outcome.stdout) == (0, expected), str(outcome)

    return run


@pytest.mark.parametrize("way", WAYS)
def test_it_sees_each_write(way, check):
    check(SCRIPT.format(way, "solver.report()"))


@pytest.mark.parametrize("way", ["own(state[2:])", "ask(lambda: state, solver.own)"])
def test_an_owner_may_disguise_the_address(way, check):
    check(SCRIPT.format(f"solver.{way}", "solver.report_owned()"))


def test_the_address_may_lie_deep_in_large_blocks(check):
    check(SCRIPT.format("solver.bury(state)", "solver.dig()"))


@pytest.mark.parametrize(
    "look",
    [
        "c_double.from_address(int(text, 16) + 8).value",
        "(memmove(out := (c_double * 1)(), int(text, 16), 8), out[0])[1]",
        "cast((c_void_p * 1)(*[int(text, 16)]), POINTER(POINTER(c_double)))[0][0]",
        "solver.peek(text)",
        "solver.follow(text)",
    ],
)
def test_a_bare_address_comes_out_of_its_disguise(look, check):
    check("from ctypes import *" + SCRIPT.format("text = hex(state.ctypes.data)", look))


def test_no_reference_is_counted_twice(check):
    """One that was would make up for the library's. Nor does another array's search clear it."""
    ending = """
def run(state):
    parts = {"state": (state,)}
    both, late = [parts, parts], lambda: state
    solver.own(state)
    solver.use(other := np.zeros(4), keep=False)
    step(other)
    alias = state
    step(alias)
    yield solver.report_owned()
print(*run(np.zeros(4)))
"""
    check(SCRIPT.partition("for late")[0] + ending, "1.0\n")


@pytest.mark.parametrize(
    ("function", "look"),
    [("use", "solver.report()"), ("point", "ctypes.c_double.from_address(solver.address).value")],
)
def test_a_function_may_keep_it_only_in_a_later_call(function, look, check):
    ending = f"""
import ctypes
for keep in False, False, True:
    solver.{function}(state := np.zeros(4), keep=keep)
    step(state)
print({look})
"""
    check(SCRIPT.partition("for late")[0] + ending, "1.0\n")


def test_a_typed_list_sees_each_write(check):
    way = "import numba.typed; states = numba.typed.List([state]); first = numba.njit(get)"
    check("get = lambda states: states[0][0]" + SCRIPT.format(way, "first(states)"))
