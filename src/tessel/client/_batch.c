/* Adding a call to the batch of a `Link`, which is the subclass. See `_batch.pyi`.
 *
 * No signal handler can run between numbering a call and listing it.
 */
#include <Python.h>
#include <structmember.h>

typedef struct {
    PyObject_HEAD
    PyObject *calls;
    Py_ssize_t submitted, next_ticket, taken, flush_at;
    Py_ssize_t call_cost, input_cost, output_cost, most_bytes;
} Batch;

static int call_method(Batch *self, const char *name) {
    PyObject *result = PyObject_CallMethod((PyObject *)self, name, NULL);
    Py_XDECREF(result);
    return result ? 0 : -1;
}

static PyObject *submit(Batch *self, PyObject *const *args, Py_ssize_t count) {
    if (count != 5 || self->calls == NULL || !PyBytes_Check(args[2]) || !PyList_Check(args[3])) {
        return PyErr_Format(PyExc_TypeError, "wrong arguments for submit");
    }
    Py_ssize_t size = PyBytes_GET_SIZE(args[2]), outputs = PyLong_AsSsize_t(args[4]);
    if (PyErr_Occurred() || (self->taken >= self->flush_at && call_method(self, "_make_room") < 0)) {
        return NULL;
    }
    if (size > self->most_bytes) {
        return PyErr_Format(PyExc_ValueError, "a call's arguments are limited to %zd bytes",
                            self->most_bytes);
    }
    PyObject *call = PyTuple_Pack(5, args[0], args[1], args[2], args[3], args[4]);
    if (call == NULL) {
        return NULL;
    }
    PyObject_GC_UnTrack(call); /* It holds only numbers and bytes, so it is in no cycle. */
    int status = PyList_Append(self->calls, call);
    Py_DECREF(call);
    if (status < 0) {
        return NULL;
    }
    Py_ssize_t ticket = self->next_ticket;
    self->next_ticket += outputs + 1;
    self->submitted++;
    self->taken += self->call_cost + size + self->input_cost * PyList_GET_SIZE(args[3]) +
                   self->output_cost * outputs;
    if (PyList_GET_SIZE(self->calls) == 1 && call_method(self, "_on_first_call") < 0) {
        return NULL;
    }
    return PyLong_FromSsize_t(ticket);
}

static int initialize(Batch *self, PyObject *args, PyObject *keywords) {
    self->next_ticket = 1;
    Py_XSETREF(self->calls, PyList_New(0));
    return self->calls && PyArg_ParseTuple(args, "nnnn", &self->call_cost, &self->input_cost,
                                           &self->output_cost, &self->most_bytes)
               ? 0
               : -1;
}

static void dealloc(Batch *self) {
    Py_XDECREF(self->calls);
    Py_TYPE(self)->tp_free(self);
}

static PyMemberDef members[] = {
    {"submitted", T_PYSSIZET, offsetof(Batch, submitted), READONLY},
    {"next_ticket", T_PYSSIZET, offsetof(Batch, next_ticket), READONLY},
    {"_calls", T_OBJECT_EX, offsetof(Batch, calls), READONLY},
    {"_taken", T_PYSSIZET, offsetof(Batch, taken), READONLY},
    {"_flush_at", T_PYSSIZET, offsetof(Batch, flush_at)},
    {NULL},
};

static PyMethodDef methods[] = {{"submit", (PyCFunction)submit, METH_FASTCALL}, {NULL}};

static PyTypeObject BatchType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tessel.client._batch.Batch",
    .tp_basicsize = sizeof(Batch),
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE,
    .tp_new = PyType_GenericNew,
    .tp_init = (initproc)initialize,
    .tp_dealloc = (destructor)dealloc,
    .tp_members = members,
    .tp_methods = methods,
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tessel.client._batch", NULL, -1};

PyMODINIT_FUNC PyInit__batch(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module != NULL && PyModule_AddType(module, &BatchType) < 0) {
        Py_CLEAR(module);
    }
    return module;
}
