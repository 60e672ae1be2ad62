/* Sparing the collector work: on objects that are in no cycle, and while a process makes imports.
 *
 * Python makes a full pass whenever the oldest generation has grown by a quarter. Imports multiply it and
 * leave little garbage, so those passes take up to a fifth of their time and find nothing. This
 * changes only the size that Python remembers, which no setting of `gc` shows.
 */
#define Py_BUILD_CORE_MODULE
#include <Python.h>

#include <internal/pycore_interp.h>

/* A pass still comes once a quarter of this many objects have grown old. */
#define PRETENDED_OBJECTS 2000000

static Py_ssize_t pretended_total = -1;

static PyObject *put_off(PyObject *module, PyObject *unused) {
    struct _gc_runtime_state *state = &PyInterpreterState_Get()->gc;
    if (state->long_lived_total != pretended_total) {
        pretended_total = state->long_lived_total += PRETENDED_OBJECTS;
    }
    Py_RETURN_NONE;
}

static PyObject *resume(PyObject *module, PyObject *unused) {
    struct _gc_runtime_state *state = &PyInterpreterState_Get()->gc;
    /* Otherwise a pass has come, and has counted the objects itself. */
    if (state->long_lived_total == pretended_total) {
        state->long_lived_total += state->long_lived_pending - PRETENDED_OBJECTS;
        state->long_lived_pending = 0;
    }
    pretended_total = -1;
    Py_RETURN_NONE;
}

static PyObject *untrack(PyObject *module, PyObject *item) {
    if (PyObject_GC_IsTracked(item)) {
        PyObject_GC_UnTrack(item);
    }
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {
    {"untrack", untrack, METH_O},
    {"put_off", put_off, METH_NOARGS},
    {"resume", resume, METH_NOARGS},
    {NULL},
};

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "tessel.cpython._collector", NULL, -1, functions,
};

PyMODINIT_FUNC PyInit__collector(void) { return PyModule_Create(&definition); }
