/* An audit hook that passes on only the events that its one listener wants.
 *
 * `id`, `sys._getframe` and `marshal.dumps` all raise events, in the script's code and in ours, and
 * a hook in Python would run for each. Names are compared by a hash, so a few others get through.
 */
#include <Python.h>

static unsigned char wanted[1 << 16];
static PyObject *listener;

static unsigned char *mark_of(const char *event) {
    size_t hash = 0;
    while (*event) {
        hash = 33 * hash + *event++;
    }
    return &wanted[hash % sizeof wanted];
}

static int hook(const char *event, PyObject *arguments, void *interpreter) {
    /* Hooks in C also hear other interpreters, and the last steps of the exit. */
    if (!*mark_of(event) || !Py_IsInitialized() || PyInterpreterState_Get() != interpreter) {
        return 0;
    }
    /* As for a hook in Python, debuggers and profilers do not see it. */
    PyThreadState *thread = PyThreadState_Get();
    PyThreadState_EnterTracing(thread);
    PyObject *result = PyObject_CallFunction(listener, "sO", event, arguments);
    PyThreadState_LeaveTracing(thread);
    Py_XDECREF(result);
    return result ? 0 : -1;
}

static PyObject *install(PyObject *module, PyObject *function) {
    Py_XSETREF(listener, Py_NewRef(function));
    return PySys_AddAuditHook(hook, PyInterpreterState_Get()) < 0 ? NULL : Py_NewRef(Py_None);
}

static PyObject *want(PyObject *module, PyObject *name) {
    const char *event = PyUnicode_AsUTF8(name);
    if (event == NULL) {
        return NULL;
    }
    *mark_of(event) = 1;
    Py_RETURN_NONE;
}

/* A count of a thread's `with` blocks. In Python, Ctrl-C could keep it from being taken down. */
static __thread long depth;
static void (*on_step)(int);

static PyObject *enter(PyObject *module, PyObject *ignored) {
    depth++, on_step(1);
    Py_RETURN_NONE;
}

static PyObject *leave(PyObject *module, PyObject *ignored) {
    depth--, on_step(-1);
    Py_RETURN_NONE;
}

static PyObject *count_own_looks(PyObject *module, PyObject *change) {
    on_step(PyLong_AsLong(change));
    Py_RETURN_NONE;
}

static PyObject *depth_of(PyObject *module, PyObject *ignored) { return PyLong_FromLong(depth); }

static PyObject *tell_steps(PyObject *module, PyObject *address) {
    return (on_step = PyLong_AsVoidPtr(address)) ? Py_NewRef(Py_None) : NULL;
}

static PyMethodDef functions[] = {
    {"install", install, METH_O},
    {"want", want, METH_O},
    {"enter", enter, METH_VARARGS},
    {"leave", leave, METH_VARARGS},
    {"count_own_looks", count_own_looks, METH_O},
    {"depth_of", depth_of, METH_O},
    {"tell_steps", tell_steps, METH_O},
    {NULL},
};

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "tessel.values._audit", NULL, -1, functions,
};

PyMODINIT_FUNC PyInit__audit(void) { return PyModule_Create(&definition); }
