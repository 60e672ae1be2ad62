/* Watching one call, without a frame that `warnings`, `logging` or a traceback would show. */
#include <Python.h>

typedef struct {
    PyObject_HEAD
    PyObject *function, *before;
} Around;

static PyObject *call(Around *self, PyObject *args, PyObject *kwargs) {
    PyObject *after = PyObject_CallFunction(self->before, "ON", args, kwargs ? PyDict_Copy(kwargs) : PyDict_New());
    PyObject *result = after ? PyObject_Call(self->function, args, kwargs) : NULL;
    if (after != NULL && after != Py_None) {
        PyObject *kind, *error, *trace;
        PyErr_Fetch(&kind, &error, &trace);
        PyObject *done = result ? PyObject_CallOneArg(after, result) : PyObject_CallNoArgs(after);
        if (done == NULL) {
            Py_CLEAR(result);
            Py_XDECREF(kind);
            Py_XDECREF(error);
            Py_XDECREF(trace);
        } else {
            Py_DECREF(done);
            PyErr_Restore(kind, error, trace);
        }
    }
    Py_XDECREF(after);
    return result;
}

static void free_around(Around *self) {
    Py_DECREF(self->function);
    Py_DECREF(self->before);
    PyObject_Free(self);
}

/* Python names the function in its errors about `*` and `**`. */
static PyObject *attribute(Around *self, PyObject *name) { return PyObject_GetAttr(self->function, name); }

static PyTypeObject AroundType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tessel.ambient.installed._around.Around",
    .tp_basicsize = sizeof(Around),
    .tp_dealloc = (destructor)free_around,
    .tp_call = (ternaryfunc)call,
    .tp_getattro = (getattrofunc)attribute,
};

static PyObject *around(PyObject *module, PyObject *args) {
    PyObject *function, *before;
    Around *self = PyArg_ParseTuple(args, "OO", &function, &before) ? PyObject_New(Around, &AroundType) : NULL;
    if (self != NULL) {
        self->function = Py_NewRef(function);
        self->before = Py_NewRef(before);
    }
    return (PyObject *)self;
}

/* An audit hook cannot be removed, and one in Python would slow all that follows. */
static PyObject *listener;
static _Thread_local int is_listening;

static int hook(const char *event, PyObject *arguments, void *unused) {
    if (listener == NULL || is_listening) {
        return 0;
    }
    is_listening = 1;
    PyObject *function = Py_NewRef(listener);
    PyObject *result = PyObject_CallFunction(function, "sO", event, arguments);
    Py_DECREF(function);
    is_listening = 0;
    Py_XDECREF(result);
    return result ? 0 : -1;
}

static PyObject *listen_with(PyObject *module, PyObject *function) {
    static int is_installed;
    if (!is_installed++ && PySys_AddAuditHook(hook, NULL) < 0) {
        return NULL;
    }
    PyObject *outer = listener ? listener : Py_NewRef(Py_None);
    listener = function == Py_None ? NULL : Py_NewRef(function);
    return outer;
}

static PyMethodDef functions[] = {{"around", around, METH_VARARGS}, {"listen", listen_with, METH_O}, {NULL}};

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "tessel.ambient.installed._around", NULL, -1, functions,
};

PyMODINIT_FUNC PyInit__around(void) { return PyType_Ready(&AroundType) < 0 ? NULL : PyModule_Create(&definition); }
