/* A made-up library whose compiled code handles a signal. */
#include <Python.h>
#include <signal.h>

static volatile sig_atomic_t count;

static void hear(int number) { count++; }

static PyObject *start(PyObject *module, PyObject *unused) {
    signal(SIGURG, hear);
    return PyLong_FromLong(count);
}

static PyMethodDef functions[] = {{"start", start, METH_NOARGS}, {NULL}};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "siren", NULL, -1, functions};

PyMODINIT_FUNC PyInit_siren(void) { return PyModule_Create(&definition); }
