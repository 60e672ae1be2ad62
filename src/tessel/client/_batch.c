/* Adding a call to the batch of a `Link`, which is the subclass. See `_batch.pyi`.
 *
 * No signal handler can run between numbering a call and listing it.
 */
#include <Python.h>
#include <structmember.h>

typedef struct {
    PyObject_HEAD
    PyObject *calls, *given, *marks, *routine;
    unsigned long caller;
    Py_ssize_t calls_before;
    Py_ssize_t submitted, next_ticket, taken, flush_at;
    Py_ssize_t call_cost, input_cost, output_cost, most_bytes;
} Batch;

static int call_method(Batch *self, const char *name) {
    PyObject *result = PyObject_CallMethod((PyObject *)self, name, NULL);
    Py_XDECREF(result);
    return result ? 0 : -1;
}

/* Do as `Drops.before_call`. It nearly always has only to add the mark 0. */
static int mark_going_on(Batch *self, unsigned long thread) {
    PyObject *exception = PyErr_GetHandledException();
    Py_XDECREF(exception);
    if (exception != NULL || PyLong_AsUnsignedLong(PyList_GET_ITEM(self->routine, 0)) != thread) {
        return PyErr_Occurred() ? -1 : call_method(self, "_before_call");
    }
    PyObject *zero = PyLong_FromLong(0), *result = PyObject_CallOneArg(self->marks, zero);
    Py_DECREF(zero);
    Py_XDECREF(result);
    return result ? 0 : -1;
}

static PyObject *submit(Batch *self, PyObject *const *args, Py_ssize_t count) {
    if (count != 5 || self->routine == NULL || !PyBytes_Check(args[2]) || !PyList_Check(args[3])) {
        return PyErr_Format(PyExc_TypeError, "wrong arguments for submit");
    }
    Py_ssize_t size = PyBytes_GET_SIZE(args[2]), outputs = PyLong_AsSsize_t(args[4]);
    unsigned long thread = PyThread_get_thread_ident();
    if (PyErr_Occurred() || mark_going_on(self, thread) < 0) {
        return NULL;
    }
    self->caller = thread;
    self->calls_before = self->submitted;
    for (Py_ssize_t at = 0; at < PyList_GET_SIZE(args[3]); at++) {
        if (PySet_Add(self->given, PyList_GET_ITEM(args[3], at)) < 0) {
            return NULL;
        }
    }
    if (self->taken >= self->flush_at && call_method(self, "_make_room") < 0) {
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

static PyObject *end_call(Batch *self, PyObject *unused) {
    self->caller = 0;
    Py_RETURN_NONE;
}

static PyObject *caller_of(Batch *self, void *unused) {
    return self->caller ? Py_BuildValue("kn", self->caller, self->calls_before) : Py_NewRef(Py_None);
}

static PyObject *share_with_drops(Batch *self, PyObject *args) {
    PyObject *given, *marks, *routine;
    if (!PyArg_ParseTuple(args, "O!OO!", &PySet_Type, &given, &marks, &PyList_Type, &routine)) {
        return NULL;
    }
    Py_XSETREF(self->given, Py_NewRef(given));
    Py_XSETREF(self->marks, Py_NewRef(marks));
    Py_XSETREF(self->routine, Py_NewRef(routine));
    Py_RETURN_NONE;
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
    Py_XDECREF(self->given);
    Py_XDECREF(self->marks);
    Py_XDECREF(self->routine);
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

static PyMethodDef methods[] = {
    {"submit", (PyCFunction)submit, METH_FASTCALL},
    {"end_call", (PyCFunction)end_call, METH_NOARGS},
    {"_share_with_drops", (PyCFunction)share_with_drops, METH_VARARGS},
    {NULL},
};

static PyGetSetDef getters[] = {{"_caller", (getter)caller_of}, {NULL}};

static PyTypeObject BatchType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tessel.client._batch.Batch",
    .tp_basicsize = sizeof(Batch),
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE,
    .tp_new = PyType_GenericNew,
    .tp_init = (initproc)initialize,
    .tp_dealloc = (destructor)dealloc,
    .tp_members = members,
    .tp_methods = methods,
    .tp_getset = getters,
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tessel.client._batch", NULL, -1};

PyMODINIT_FUNC PyInit__batch(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module != NULL && PyModule_AddType(module, &BatchType) < 0) {
        Py_CLEAR(module);
    }
    return module;
}
