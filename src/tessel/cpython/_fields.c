/* Reads an object's class and an array's fields, whatever type it has for now. See `native`.
 *
 * The first write to an array asks for these dozens of times.
 */
#include "_internals.h"

static PyObject *real_types;

static PyObject *real_type(PyObject *module, PyObject *instance) {
    PyObject *cls = (PyObject *)Py_TYPE(instance);
    PyObject *real = PyDict_GetItemWithError(real_types, cls);
    return real == NULL && PyErr_Occurred() ? NULL : Py_NewRef(real ? real : cls);
}

/* The collector is paused, since its callbacks would let other threads see the real type. */
static PyObject *as_real(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    if (count != 2) {
        return PyErr_Format(PyExc_TypeError, "expected an object and a function");
    }
    PyTypeObject *trap = Py_TYPE(args[0]);
    PyObject *real = real_type(module, args[0]);
    if (real == NULL) {
        return NULL;
    }
    int was_enabled = PyGC_Disable();
    Py_SET_TYPE(args[0], (PyTypeObject *)real);
    PyObject *answer = PyObject_CallOneArg(args[1], args[0]);
    Py_SET_TYPE(args[0], trap);
    if (was_enabled) {
        PyGC_Enable();
    }
    Py_DECREF(real);
    return answer;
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
    {"as_real", (PyCFunction)(void (*)(void))as_real, METH_FASTCALL},
    {"array_layout", (PyCFunction)array_layout, METH_O},
    {"array_base", (PyCFunction)array_base, METH_O},
    {"is_writeable", (PyCFunction)is_writeable, METH_O},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tessel.cpython._fields", NULL, -1,
                                 functions};

PyMODINIT_FUNC PyInit__fields(void) {
    PyObject *module = (real_types = PyDict_New()) ? PyModule_Create(&definition) : NULL;
    if (module != NULL && PyModule_AddObjectRef(module, "real_types", real_types) < 0) {
        Py_CLEAR(module);
    }
    return module;
}
