/* Reads an object's class and an array's fields, whatever type it has for now. See `native`.
 *
 * The first write to an array asks for these dozens of times.
 */
#include <Python.h>

/* The start of NumPy's `PyArrayObject`, which `native.self_test_arrays` checks. */
typedef struct {
    PyObject_HEAD
    char *data;
    int dimensions;
    Py_ssize_t *shape, *strides;
    PyObject *base, *dtype;
    int flags;
} Array;

#define WRITEABLE 0x400

static PyObject *real_types;

static PyObject *real_type(PyObject *module, PyObject *instance) {
    PyObject *cls = (PyObject *)Py_TYPE(instance);
    PyObject *real = PyDict_GetItemWithError(real_types, cls);
    return real == NULL && PyErr_Occurred() ? NULL : Py_NewRef(real ? real : cls);
}

static PyObject *tuple_of(Py_ssize_t *numbers, int count) {
    PyObject *tuple = PyTuple_New(count);
    for (int at = 0; tuple != NULL && at < count; at++) {
        PyObject *number = PyLong_FromSsize_t(numbers[at]);
        PyTuple_SET_ITEM(tuple, at, number);
        if (number == NULL) {
            Py_CLEAR(tuple);
        }
    }
    return tuple;
}

static PyObject *array_layout(PyObject *module, Array *array) {
    return Py_BuildValue("NNNO", PyLong_FromVoidPtr(array->data),
                         tuple_of(array->shape, array->dimensions),
                         tuple_of(array->strides, array->dimensions), array->dtype);
}

static PyObject *array_base(PyObject *module, Array *array) {
    return Py_NewRef(array->base ? array->base : Py_None);
}

static PyObject *is_writeable(PyObject *module, Array *array) {
    return PyBool_FromLong(array->flags & WRITEABLE);
}

static PyMethodDef functions[] = {
    {"real_type", real_type, METH_O},
    {"array_layout", (PyCFunction)array_layout, METH_O},
    {"array_base", (PyCFunction)array_base, METH_O},
    {"is_writeable", (PyCFunction)is_writeable, METH_O},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tessel.script._fields", NULL, -1,
                                 functions};

PyMODINIT_FUNC PyInit__fields(void) {
    PyObject *module = (real_types = PyDict_New()) ? PyModule_Create(&definition) : NULL;
    if (module != NULL && PyModule_AddObjectRef(module, "real_types", real_types) < 0) {
        Py_CLEAR(module);
    }
    return module;
}
