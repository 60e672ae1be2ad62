/* Hearing of what shows or changes which attributes an object has. See `_openings.pyi`. */
#include <Python.h>

#include "../cpython/_internals.h"

static PyObject *watched, *listener, *attrname;
static PyCFunction usual_reduce;
static descrgetfunc usual_get;

static int tell(PyObject *owner) {
    if (PySet_GET_SIZE(watched) == 0) {
        return 0;
    }
    PyObject *key = PyLong_FromVoidPtr(owner);
    int is_watched = key ? PySet_Contains(watched, key) : -1;
    Py_XDECREF(key);
    if (is_watched <= 0) {
        return is_watched;
    }
    PyObject *result = PyObject_CallOneArg(listener, owner);
    Py_XDECREF(result);
    return result ? 0 : -1;
}

static PyObject *get_dict(PyObject *owner, void *usual) {
    return tell(owner) < 0 ? NULL : get_as_usual(owner, usual);
}

static int set_dict(PyObject *owner, PyObject *names, void *usual) {
    return tell(owner) < 0 ? -1 : set_as_usual(owner, names, usual);
}

static PyObject *reduce(PyObject *owner, PyObject *protocol) {
    return tell(owner) < 0 ? NULL : usual_reduce(owner, protocol);
}

/* Python asks a descriptor that has a setter before it looks in the object. */
static PyObject *get_property(PyObject *property, PyObject *owner, PyObject *cls) {
    if (owner == NULL || Py_TYPE(owner)->tp_dictoffset == 0) {
        return usual_get(property, owner, cls);
    }
    PyObject *name = PyObject_GetAttr(property, attrname);
    PyObject *names = name ? PyObject_GenericGetDict(owner, NULL) : NULL;
    PyObject *value = names ? Py_XNewRef(PyDict_GetItemWithError(names, name)) : NULL;
    Py_XDECREF(name);
    Py_XDECREF(names);
    return value || PyErr_Occurred() ? value : usual_get(property, owner, cls);
}

static int set_property(PyObject *property, PyObject *owner, PyObject *value) {
    PyObject *name = value == NULL && tell(owner) < 0 ? NULL : PyObject_GetAttr(property, attrname);
    PyObject *names = name ? PyObject_GenericGetDict(owner, NULL) : NULL;
    int status = !names ? -1 : value ? PyDict_SetItem(names, name, value) : PyDict_DelItem(names, name);
    if (names != NULL && status < 0 && PyErr_ExceptionMatches(PyExc_KeyError)) {
        PyErr_Format(PyExc_AttributeError, "'%.100s' object has no attribute '%S'", Py_TYPE(owner)->tp_name, name);
    }
    Py_XDECREF(name);
    Py_XDECREF(names);
    return status;
}

static PyObject *listen_to(PyObject *module, PyObject *args) {
    PyObject *function, *one, *other;
    if (!PyArg_ParseTuple(args, "OOO", &function, &one, &other) ||
        intercept_attribute(one, "__dict__", get_dict, set_dict) < 0 ||
        intercept_attribute(other, "__dict__", get_dict, set_dict) < 0) {
        return NULL;
    }
    listener = Py_NewRef(function);
    PyMethodDef *method = PyBaseObject_Type.tp_methods;
    while (strcmp(method->ml_name, "__reduce_ex__") != 0) {
        method++;
    }
    usual_reduce = method->ml_meth;
    method->ml_meth = reduce;
    Py_RETURN_NONE;
}

static PyObject *watch_deletions(PyObject *module, PyObject *kind) {
    PyTypeObject *cls = (PyTypeObject *)kind;
    if (cls->tp_descr_set == NULL) {
        usual_get = cls->tp_descr_get; /* All classes that are written in Python have the same. */
        cls->tp_descr_get = get_property;
        cls->tp_descr_set = set_property;
    }
    Py_RETURN_NONE;
}

static PyObject *dict_of(PyObject *module, PyObject *owner) { return PyObject_GenericGetDict(owner, NULL); }

static PyMethodDef functions[] = {
    {"listen", listen_to, METH_VARARGS},
    {"watch_deletions", watch_deletions, METH_O},
    {"dict_of", dict_of, METH_O},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tessel.values._openings", NULL, -1, functions};

PyMODINIT_FUNC PyInit__openings(void) {
    watched = PySet_New(NULL);
    attrname = PyUnicode_InternFromString("attrname");
    PyObject *module = watched && attrname ? PyModule_Create(&definition) : NULL;
    if (module != NULL && PyModule_AddObjectRef(module, "watched", watched) < 0) {
        Py_CLEAR(module);
    }
    return module;
}
