/* The fields of a future, and its birth and death, which every call pays for. See `future`.
 *
 * A pending future refers to nothing, so the collector is not shown it until it does.
 * A script may hold millions, and each full collection would visit them all.
 */
#include <Python.h>
#include <opcode.h>
#include <structmember.h>

typedef struct {
    PyObject_HEAD
    PyObject *version, *value;
} Fields;

static PyTypeObject FieldsType;
static PyObject *PENDING, *drop, *unwind, *abandon;
static long long waited_at;

static PyObject *make(PyTypeObject *cls, PyObject *version) {
    Fields *self = (Fields *)cls->tp_alloc(cls, 0);
    if (self != NULL) {
        self->version = Py_NewRef(version);
        self->value = Py_NewRef(PENDING);
        PyObject_GC_UnTrack(self);
    }
    return (PyObject *)self;
}

static PyObject *set_field(PyObject *const *args, Py_ssize_t count, size_t offset) {
    if (count != 2 || !PyObject_TypeCheck(args[0], &FieldsType)) {
        return PyErr_Format(PyExc_TypeError, "expected a future and a value");
    }
    if (args[1] != Py_None && !PyLong_CheckExact(args[1]) && !PyObject_GC_IsTracked(args[0])) {
        PyObject_GC_Track(args[0]);
    }
    Py_XSETREF(*(PyObject **)((char *)args[0] + offset), Py_NewRef(args[1]));
    Py_RETURN_NONE;
}

static PyObject *set_version(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    return set_field(args, count, offsetof(Fields, version));
}

static PyObject *set_value(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    return set_field(args, count, offsetof(Fields, value));
}

static PyObject *pending_version(PyObject *module, PyObject *item) {
    int is_pending = Py_TYPE(item)->tp_base == &FieldsType && ((Fields *)item)->value == PENDING;
    return is_pending ? Py_NewRef(((Fields *)item)->version) : PyLong_FromLong(0);
}

/* `steps` bounds the work, since parts may be shared or hold themselves. */
static int is_data(PyObject *item, int depth, int with_text, Py_ssize_t *steps) {
    if (--*steps < 0) {
        return 0;
    }
    if (depth > 0 && (PyTuple_CheckExact(item) || PyList_CheckExact(item))) {
        for (Py_ssize_t at = 0; at < PySequence_Fast_GET_SIZE(item); at++) {
            if (!is_data(PySequence_Fast_GET_ITEM(item, at), depth - 1, with_text, steps)) {
                return 0;
            }
        }
        return 1;
    }
    if (depth > 0 && PyDict_CheckExact(item)) {
        PyObject *key, *value;
        for (Py_ssize_t at = 0; PyDict_Next(item, &at, &key, &value);) {
            if (!is_data(key, depth - 1, with_text, steps) || !is_data(value, depth - 1, with_text, steps)) {
                return 0;
            }
        }
        return 1;
    }
    return item == Py_None || PyBool_Check(item) || PyLong_CheckExact(item) ||
           PyFloat_CheckExact(item) || (with_text && PyUnicode_CheckExact(item));
}

static PyObject *is_plain_data(PyObject *module, PyObject *args) {
    PyObject *item;
    int with_text;
    Py_ssize_t steps = 1 << 20;
    return PyArg_ParseTuple(args, "Op", &item, &with_text)
               ? PyBool_FromLong(is_data(item, 8, with_text, &steps))
               : NULL;
}

static PyObject *on_drop(PyObject *module, PyObject *function) {
    Py_XSETREF(drop, function == Py_None ? NULL : Py_NewRef(function));
    Py_RETURN_NONE;
}

static PyObject *on_unwind(PyObject *module, PyObject *function) {
    Py_XSETREF(unwind, Py_NewRef(function));
    Py_RETURN_NONE;
}

static PyObject *on_abandon(PyObject *module, PyObject *args) {
    PyObject *function;
    if (!PyArg_ParseTuple(args, "OL", &function, &waited_at)) {
        return NULL;
    }
    Py_XSETREF(abandon, Py_NewRef(function));
    Py_RETURN_NONE;
}

/* A handler lets go of its exception's frames as it ends, or two steps on, as it clears its name. */
static int is_handler_ending(void) {
    PyFrameObject *frame = PyEval_GetFrame();
    if (frame == NULL) {
        return 0;
    }
    PyCodeObject *code = PyFrame_GetCode(frame);
    PyObject *bytes = PyCode_GetCode(code);
    Py_DECREF(code);
    if (bytes == NULL) {
        PyErr_Clear();
        return 1;
    }
    const unsigned char *steps = (unsigned char *)PyBytes_AS_STRING(bytes);
    int at = PyFrame_GetLasti(frame);
    int is_ending = (at >= 0 && steps[at] == POP_EXCEPT) ||
                    (at >= 4 && steps[at - 4] == POP_EXCEPT && steps[at - 2] == LOAD_CONST);
    Py_DECREF(bytes);
    return is_ending;
}

static void finalize(Fields *self) {
    if (drop != NULL && PyObject_IsTrue(self->version) > 0) {
        PyObject *type, *error, *traceback;
        PyErr_Fetch(&type, &error, &traceback);
        int is_unwound = unwind != NULL && (type ? type != PyExc_GeneratorExit : is_handler_ending());
        int is_old = PyLong_AsLongLong(self->version) < waited_at;
        PyObject *result = PyObject_CallOneArg(is_unwound ? unwind : is_old ? abandon : drop, self->version);
        if (result == NULL) {
            PyErr_WriteUnraisable(drop);
        }
        Py_XDECREF(result);
        PyErr_Restore(type, error, traceback);
    }
}

static int traverse(Fields *self, visitproc visit, void *arg) {
    Py_VISIT(self->value);
    return 0;
}

static int clear(Fields *self) {
    Py_CLEAR(self->value);
    return 0;
}

/* Only a Python subclass has instances, and its deallocator has run `finalize` already. */
static void dealloc(Fields *self) {
    PyObject_GC_UnTrack(self);
    clear(self);
    Py_CLEAR(self->version);
    Py_TYPE(self)->tp_free(self);
}

static PyMemberDef members[] = {
    {"_tessel_version", T_OBJECT_EX, offsetof(Fields, version), READONLY},
    {"_tessel_value", T_OBJECT_EX, offsetof(Fields, value), READONLY},
    {NULL},
};

static PyMethodDef methods[] = {
    {"_tessel_make", (PyCFunction)make, METH_O | METH_CLASS},
    {NULL},
};

static PyTypeObject FieldsType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tessel.client._future.Fields",
    .tp_basicsize = sizeof(Fields),
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_HAVE_GC | Py_TPFLAGS_BASETYPE,
    .tp_finalize = (destructor)finalize,
    .tp_traverse = (traverseproc)traverse,
    .tp_clear = (inquiry)clear,
    .tp_dealloc = (destructor)dealloc,
    .tp_members = members,
    .tp_methods = methods,
};

static PyMethodDef functions[] = {
    {"set_version", (PyCFunction)set_version, METH_FASTCALL},
    {"set_value", (PyCFunction)set_value, METH_FASTCALL},
    {"pending_version", pending_version, METH_O},
    {"is_plain_data", is_plain_data, METH_VARARGS},
    {"on_drop", on_drop, METH_O},
    {"on_unwind", on_unwind, METH_O},
    {"on_abandon", on_abandon, METH_VARARGS},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tessel.client._future", NULL, -1,
                                 functions};

PyMODINIT_FUNC PyInit__future(void) {
    PENDING = PyObject_CallNoArgs((PyObject *)&PyBaseObject_Type);
    PyObject *module = PENDING ? PyModule_Create(&definition) : NULL;
    if (module != NULL && (PyModule_AddType(module, &FieldsType) < 0 ||
                           PyModule_AddObjectRef(module, "PENDING", PENDING) < 0)) {
        Py_CLEAR(module);
    }
    return module;
}
