/* A made-up library, some of whose settings lie where no survey reaches. */
#include <Python.h>
#include <sys/mman.h>

static long angle;
static struct {
    long flow;
    char label[64];
} *mapped;

static PyObject *set_flow(PyObject *module, PyObject *args) {
    return PyArg_ParseTuple(args, "l", &mapped->flow) ? Py_NewRef(Py_None) : NULL;
}

static PyObject *get_flow(PyObject *module, PyObject *unused) { return PyLong_FromLong(mapped->flow); }

static PyObject *turn(PyObject *module, PyObject *value) {
    long old = angle;
    angle = PyLong_AsLong(value);
    return PyLong_FromLong(old);
}

static PyObject *engrave(PyObject *module, PyObject *text) {
    snprintf(mapped->label, sizeof mapped->label, "%s", PyUnicode_AsUTF8(text));
    Py_RETURN_NONE;
}

static PyObject *show(PyObject *module, PyObject *unused) {
    return Py_BuildValue("lls", mapped->flow, angle, mapped->label);
}

static PyMethodDef functions[] = {
    {"set_flow", set_flow, METH_VARARGS}, {"get_flow", get_flow, METH_NOARGS}, {"turn", turn, METH_O},
    {"engrave", engrave, METH_O},         {"show", show, METH_NOARGS},         {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "valve", NULL, -1, functions};

PyMODINIT_FUNC PyInit_valve(void) {
    mapped = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return PyModule_Create(&definition);
}
