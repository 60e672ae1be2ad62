/* A made-up library whose compiled code reads an attribute that its Python code sets. */
#include <Python.h>

static PyObject *look(PyObject *module, PyObject *unused) {
    return PyObject_GetAttrString(module, "_depth");
}

static PyMethodDef functions[] = {{"look", look, METH_NOARGS}, {NULL}};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "probe", NULL, -1, functions};

PyMODINIT_FUNC PyInit_probe(void) {
    PyObject *module = PyModule_Create(&definition), *names = PyModule_GetDict(module);
    const char *source = "_depth = 0\n"
                         "class Run:\n"
                         "    def lower(self, depth):\n"
                         "        global _depth\n"
                         "        _depth = depth\n";
    return PyRun_String(source, Py_file_input, names, names) ? module : NULL;
}
