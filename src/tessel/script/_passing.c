/* Wrappers for the functions of `gate`, which give back most arguments as they are.
 *
 * Rewritten code calls those all the time, and entering a Python function costs far more than the
 * test. Each wrapper is a built-in whose `self` holds what to test for, and the function.
 */
#include <Python.h>

static PyObject *pass_or_call(PyObject *self, PyObject *item, int passes) {
    if (passes < 0) {
        return NULL;
    }
    return passes ? Py_NewRef(item) : PyObject_CallOneArg(PyTuple_GET_ITEM(self, 1), item);
}

static PyObject *by_class(PyObject *self, PyObject *item) {
    PyObject *table = PyTuple_GET_ITEM(self, 0), *cls = (PyObject *)Py_TYPE(item);
    PyObject *fact = Py_XNewRef(PyDict_GetItemWithError(table, cls));
    if (fact == NULL && (PyErr_Occurred() || (fact = PyObject_GetItem(table, cls)) == NULL)) {
        return NULL;
    }
    int passes = fact == Py_True;
    Py_DECREF(fact);
    return pass_or_call(self, item, passes);
}

static PyObject *by_globals(PyObject *self, PyObject *item) {
    int passes = PyFunction_Check(item)
                     ? PyDict_Contains(PyFunction_GET_GLOBALS(item), PyTuple_GET_ITEM(self, 0))
                     : 0;
    return pass_or_call(self, item, passes);
}

static PyObject *by_caller(PyObject *self, PyObject *item) {
    PyFrameObject *running = PyEval_GetFrame();
    PyFrameObject *caller = running ? PyFrame_GetBack(running) : NULL;
    if (caller == NULL) {
        return pass_or_call(self, item, PyErr_Occurred() ? -1 : 0);
    }
    PyCodeObject *code = PyFrame_GetCode(running);
    PyObject *names = PyFrame_GetGlobals(caller);
    int may_be_special = PyUnicode_GET_LENGTH(code->co_name) > 1 &&
                         PyUnicode_READ_CHAR(code->co_name, 1) == '_';
    int passes = may_be_special ? 0 : PyDict_Contains(names, PyTuple_GET_ITEM(self, 0));
    Py_DECREF(code);
    Py_DECREF(names);
    Py_DECREF(caller);
    return pass_or_call(self, item, passes);
}

static PyObject *wrap(PyMethodDef *test, PyTypeObject *cls, PyObject *args) {
    PyObject *subject, *function;
    return PyArg_ParseTuple(args, "O!O", cls, &subject, &function) ? PyCFunction_New(test, args)
                                                                   : NULL;
}

static PyObject *passing_classes(PyObject *module, PyObject *args) {
    static PyMethodDef test = {"gate", by_class, METH_O};
    return wrap(&test, &PyDict_Type, args);
}

static PyObject *passing_functions(PyObject *module, PyObject *args) {
    static PyMethodDef test = {"gate", by_globals, METH_O};
    return wrap(&test, &PyUnicode_Type, args);
}

static PyObject *passing_to_callers(PyObject *module, PyObject *args) {
    static PyMethodDef test = {"gate", by_caller, METH_O};
    return wrap(&test, &PyUnicode_Type, args);
}

static PyMethodDef functions[] = {
    {"passing_classes", passing_classes, METH_VARARGS},
    {"passing_functions", passing_functions, METH_VARARGS},
    {"passing_to_callers", passing_to_callers, METH_VARARGS},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tessel.script._passing", NULL, -1,
                                 functions};

PyMODINIT_FUNC PyInit__passing(void) { return PyModule_Create(&definition); }
