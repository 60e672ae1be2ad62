/* The context managers that a frame is inside, and the operands of its next instruction.
 *
 * Only the frame's value stack has them, and Python has no public way to read that.
 */
#define Py_BUILD_CORE_MODULE
#include <Python.h>

#include <internal/pycore_frame.h>
#if PY_VERSION_HEX >= 0x030E0000
#include <internal/pycore_interpframe.h>
#endif

static PyObject *exit_at(PyObject *module, PyObject *args) {
    PyFrameObject *frame;
    int depth;
    if (!PyArg_ParseTuple(args, "O!i", &PyFrame_Type, &frame, &depth)) {
        return NULL;
    }
    PyCodeObject *code = PyFrame_GetCode(frame);
    int top = code->co_nlocalsplus + depth - 1;
    Py_DECREF(code);
#if PY_VERSION_HEX >= 0x030E0000
    _PyStackRef *slots = frame->f_frame->localsplus;
    PyObject *function = PyStackRef_AsPyObjectBorrow(slots[top - 1]);
    return PyStackRef_IsNull(slots[top])
               ? Py_NewRef(function)
               : PyMethod_New(function, PyStackRef_AsPyObjectBorrow(slots[top]));
#else
    return Py_NewRef(frame->f_frame->localsplus[top]);
#endif
}

static PyObject *operands(PyObject *module, PyObject *args) {
    PyFrameObject *frame;
    int depth;
    if (!PyArg_ParseTuple(args, "O!i", &PyFrame_Type, &frame, &depth)) {
        return NULL;
    }
    PyCodeObject *code = PyFrame_GetCode(frame);
    int top = code->co_nlocalsplus + depth;
    Py_DECREF(code);
#if PY_VERSION_HEX >= 0x030E0000
    _PyStackRef *end = frame->f_frame->localsplus + top;
    return PyTuple_Pack(2, PyStackRef_AsPyObjectBorrow(end[-2]),
                        PyStackRef_AsPyObjectBorrow(end[-1]));
#else
    PyObject **end = frame->f_frame->localsplus + top;
    return PyTuple_Pack(2, end[-2], end[-1]);
#endif
}

static PyObject *has_local(PyObject *module, PyObject *args) {
    PyFrameObject *frame;
    PyObject *item;
    if (!PyArg_ParseTuple(args, "O!O", &PyFrame_Type, &frame, &item)) {
        return NULL;
    }
    PyCodeObject *code = PyFrame_GetCode(frame);
    int count = code->co_nlocalsplus, has_it = 0;
    Py_DECREF(code);
    for (int at = 0; !has_it && at < count; at++) {
#if PY_VERSION_HEX >= 0x030E0000
        _PyStackRef slot = frame->f_frame->localsplus[at];
        has_it = !PyStackRef_IsNull(slot) && PyStackRef_AsPyObjectBorrow(slot) == item;
#else
        has_it = frame->f_frame->localsplus[at] == item;
#endif
    }
    return PyBool_FromLong(has_it);
}

static PyMethodDef functions[] = {
    {"has_local", has_local, METH_VARARGS},
    {"exit_at", exit_at, METH_VARARGS},
    {"operands", operands, METH_VARARGS},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tessel.cpython._stack", NULL, -1,
                                 functions};

PyMODINIT_FUNC PyInit__stack(void) { return PyModule_Create(&definition); }
