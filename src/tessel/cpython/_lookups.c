/* Noting which attributes are looked up on a few objects, with no change that Python code can see.
 *
 * Their classes' C slot is replaced, so the interpreter's shortcuts no longer apply to them. A slot's
 * wrapper, such as `object.__getattribute__`, would pass that by. To use one counts as its name.
 */
#include <Python.h>

static PyObject *objects, *names; /* Tuples: each object has a set. NULL while none is watched. */
static int has_failed;
static ternaryfunc call_wrapper;
static descrgetfunc bind_wrapper;

static void note(PyObject *object, PyObject *name) {
    for (Py_ssize_t at = 0; objects && at < PyTuple_GET_SIZE(objects); at++) {
        if (PyTuple_GET_ITEM(objects, at) == object &&
            (!PyUnicode_CheckExact(name) || PySet_Add(PyTuple_GET_ITEM(names, at), name) < 0)) {
            PyErr_Clear();
            has_failed = 1;
        }
    }
}

static PyObject *look_up(PyObject *object, PyObject *name) {
    note(object, name);
    return PyObject_GenericGetAttr(object, name);
}

static PyObject *call(PyObject *wrapper, PyObject *arguments, PyObject *keywords) {
    if (PyTuple_GET_SIZE(arguments)) {
        note(PyTuple_GET_ITEM(arguments, 0), PyDescr_NAME(wrapper));
    }
    return call_wrapper(wrapper, arguments, keywords);
}

static PyObject *bind(PyObject *wrapper, PyObject *object, PyObject *type) {
    note(object, PyDescr_NAME(wrapper));
    return bind_wrapper(wrapper, object, type);
}

static PyObject *watch(PyObject *module, PyObject *arguments) {
    PyObject *given, *sets;
    if (!PyArg_ParseTuple(arguments, "O!O!", &PyTuple_Type, &given, &PyTuple_Type, &sets)) {
        return NULL;
    }
    if (PyTuple_GET_SIZE(given) != PyTuple_GET_SIZE(sets)) {
        return PyErr_Format(PyExc_ValueError, "each object needs one set");
    }
    if (!call_wrapper) {
        call_wrapper = PyWrapperDescr_Type.tp_call, bind_wrapper = PyWrapperDescr_Type.tp_descr_get;
        PyWrapperDescr_Type.tp_call = call, PyWrapperDescr_Type.tp_descr_get = bind;
    }
    for (Py_ssize_t at = 0; at < PyTuple_GET_SIZE(given); at++) {
        PyTypeObject *type = Py_TYPE(PyTuple_GET_ITEM(given, at));
        if (type->tp_getattro == PyObject_GenericGetAttr) {
            type->tp_getattro = look_up;
            PyType_Modified(type);
        }
        has_failed |= type->tp_getattro != look_up;
    }
    Py_XSETREF(names, Py_NewRef(sets));
    Py_XSETREF(objects, Py_NewRef(given));
    Py_RETURN_NONE;
}

static PyObject *stop(PyObject *module, PyObject *ignored) {
    int is_whole = !has_failed;
    for (Py_ssize_t at = 0; objects && at < PyTuple_GET_SIZE(objects); at++) {
        is_whole &= Py_TYPE(PyTuple_GET_ITEM(objects, at))->tp_getattro == look_up;
    }
    has_failed = 0;
    Py_CLEAR(objects);
    Py_CLEAR(names);
    return PyBool_FromLong(is_whole);
}

static PyMethodDef functions[] = {
    {"watch", watch, METH_VARARGS},
    {"stop", stop, METH_NOARGS},
    {NULL},
};

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "tessel.cpython._lookups", NULL, -1, functions,
};

PyMODINIT_FUNC PyInit__lookups(void) { return PyModule_Create(&definition); }
