/* A made-up library that keeps all its state in compiled code. */
#include <Python.h>
#include <structmember.h>

static long level;
static _Thread_local long mode;
static long *gain;
static unsigned long *stream;

#define SETTING(name, place) \
    static PyObject *turn_##name(PyObject *module, PyObject *value) { \
        place = PyLong_AsLong(value); \
        Py_RETURN_NONE; \
    }
SETTING(level, level)
SETTING(mode, mode)
SETTING(gain, *gain)
SETTING(seed, *stream)

static PyObject *show(PyObject *module, PyObject *unused) {
    return Py_BuildValue("lll", level, mode, *gain);
}

static PyObject *draw(PyObject *module, PyObject *unused) {
    *stream = *stream * 6364136223846793005 + 1442695040888963407;
    return PyLong_FromUnsignedLong(*stream >> 48);
}

/* Its pickle has the count alone. The offset has a setter, and the limit none. */
typedef struct {
    PyObject_HEAD
    long count, offset, limit;
} Meter;

static int start(Meter *self, PyObject *args, PyObject *kwargs) {
    return PyArg_ParseTuple(args, "l|l", &self->count, &self->limit) ? 0 : -1;
}

static PyObject *reduce(Meter *self, PyObject *unused) {
    return Py_BuildValue("O(l)", Py_TYPE(self), self->count);
}

static PyObject *reading(Meter *self, PyObject *unused) {
    long sum = self->count + self->offset;
    return PyLong_FromLong(self->limit && sum > self->limit ? self->limit : sum);
}

static PyTypeObject MeterType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "dial.Meter",
    .tp_basicsize = sizeof(Meter),
    .tp_new = PyType_GenericNew,
    .tp_init = (initproc)start,
    .tp_methods = (PyMethodDef[]){{"__reduce__", (PyCFunction)reduce, METH_NOARGS},
                                  {"reading", (PyCFunction)reading, METH_NOARGS},
                                  {NULL}},
    .tp_members = (PyMemberDef[]){{"count", T_LONG, offsetof(Meter, count)},
                                  {"offset", T_LONG, offsetof(Meter, offset)},
                                  {"limit", T_LONG, offsetof(Meter, limit), READONLY},
                                  {NULL}},
};

/* It keeps the address of an array's memory. */
typedef struct {
    PyObject_HEAD
    Py_buffer memory;
} Window;

static int open_window(Window *self, PyObject *args, PyObject *kwargs) {
    return PyArg_ParseTuple(args, "w*", &self->memory) ? 0 : -1;
}

static PyObject *first(Window *self, PyObject *unused) {
    return PyLong_FromLong(*(char *)self->memory.buf);
}

static PyTypeObject WindowType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "dial.Window",
    .tp_basicsize = sizeof(Window),
    .tp_new = PyType_GenericNew,
    .tp_init = (initproc)open_window,
    .tp_methods = (PyMethodDef[]){{"first", (PyCFunction)first, METH_NOARGS}, {NULL}},
};

static PyMethodDef functions[] = {
    {"level", turn_level, METH_O}, {"mode", turn_mode, METH_O}, {"gain", turn_gain, METH_O},
    {"seed", turn_seed, METH_O},   {"show", show, METH_NOARGS}, {"draw", draw, METH_NOARGS},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "dial", NULL, -1, functions};

PyMODINIT_FUNC PyInit_dial(void) {
    gain = calloc(8, sizeof(long));
    stream = calloc(64, sizeof(long));
    PyObject *module = PyModule_Create(&definition);
    int failed = !module || PyModule_AddType(module, &MeterType) || PyModule_AddType(module, &WindowType);
    return failed ? NULL : module;
}
