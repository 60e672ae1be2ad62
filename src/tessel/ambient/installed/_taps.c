/* Hearing the calls of a library's compiled functions, whoever makes them. Each stays the same object. */
#include <Python.h>
#include <dlfcn.h>

/* The interpreter goes past a built-in function's entry only if its flags are exactly the usual ones. */
enum { UNUSUAL = 1 << 16 };

typedef struct {
    PyMethodDef definition;
    vectorcallfunc original;
    PyObject *before; /* As in `_around.c`, or None. */
    int hears_all, has_locals;
} Tap;

static PyObject *taps; /* From a function's address to that of its tap. Neither is ever freed. */
static unsigned long long effects;
static PyObject *last_effect = Py_None;

extern void *__tls_get_addr(size_t *module_and_offset);

static vectorcallfunc *entry_of(PyObject *function) {
    return (vectorcallfunc *)((char *)function + Py_TYPE(function)->tp_vectorcall_offset);
}

static Tap *tap_of(PyObject *function) {
    PyObject *key = PyLong_FromVoidPtr(function);
    PyObject *found = key ? PyDict_GetItemWithError(taps, key) : NULL;
    Py_XDECREF(key);
    return found ? PyLong_AsVoidPtr(found) : NULL;
}

static int is_atom(PyObject *item) {
    return PyUnicode_Check(item) || PyLong_Check(item) || PyFloat_Check(item) || item == Py_None;
}

/* A library's thread-local variables appear at their first use, which is too late to compare them. */
static void make_locals(Tap *tap) {
    Dl_info about;
    void *library;
    size_t place[2] = {0};
    if (dladdr1((void *)tap->definition.ml_meth, &about, &library, RTLD_DL_LINKMAP) &&
        dlinfo(library, RTLD_DI_TLS_MODID, place) == 0 && place[0]) {
        __tls_get_addr(place);
    }
    tap->has_locals = 1;
}

static PyObject *ask(Tap *tap, PyObject *const *values, Py_ssize_t count, PyObject *names) {
    if (!tap->has_locals) {
        make_locals(tap);
    }
    PyObject *before = tap->before;
    tap->before = Py_NewRef(Py_None); /* It may call the function. */
    PyObject *after = PyObject_Vectorcall(before, values, count, names);
    if (after == Py_None) {
        Py_DECREF(before);
    } else {
        Py_SETREF(tap->before, before);
    }
    return after;
}

static PyObject *call(PyObject *function, PyObject *const *values, size_t flags, PyObject *names) {
    Tap *tap = tap_of(function);
    if (tap == NULL) {
        return NULL;
    }
    Py_ssize_t count = PyVectorcall_NARGS(flags), total = count + (names ? PyTuple_GET_SIZE(names) : 0);
    int is_plain = total > 0;
    for (Py_ssize_t at = 0; at < total; at++) {
        is_plain &= is_atom(values[at]);
    }
    int is_heard = tap->before != Py_None && (is_plain || tap->hears_all);
    PyObject *after = is_heard ? ask(tap, values, count, names) : Py_NewRef(Py_None), *result = NULL;
    if (after != NULL && tap->original != NULL) {
        result = tap->original(function, values, flags, names);
    } else if (after != NULL) { /* It takes a tuple, which Python makes if there is no entry. */
        *entry_of(function) = NULL;
        result = PyObject_Vectorcall(function, values, flags, names);
        *entry_of(function) = call;
    }
    if (is_plain && result == Py_None) {
        effects++;
        last_effect = function;
    }
    if (result != NULL && after != Py_None) {
        PyObject *done = PyObject_CallOneArg(after, result);
        if (done == NULL) {
            Py_CLEAR(result);
        }
        Py_XDECREF(done);
    } else if (result != NULL && result != Py_None) { /* It computes, and may be in a hot loop. */
        *entry_of(function) = tap->original;
        tap->definition.ml_flags &= ~UNUSUAL;
    }
    Py_XDECREF(after);
    return result;
}

static PyObject *tap(PyObject *module, PyObject *args) {
    PyObject *function, *before;
    int hears_all;
    if (!PyArg_ParseTuple(args, "OOp", &function, &before, &hears_all)) {
        return NULL;
    }
    int is_builtin = PyCFunction_Check(function);
    if (tap_of(function) != NULL || !(is_builtin || PyVectorcall_Function(function))) {
        Py_RETURN_NONE;
    }
    Tap *new = PyMem_Calloc(1, sizeof(Tap));
    PyObject *pair = new ? Py_BuildValue("{NN}", PyLong_FromVoidPtr(function), PyLong_FromVoidPtr(new))
                         : PyErr_NoMemory();
    int failed = pair == NULL || PyDict_Update(taps, pair) < 0;
    Py_XDECREF(pair);
    if (failed) {
        PyMem_Free(new);
        return NULL;
    }
    *new = (Tap){.original = *entry_of(function), .before = Py_NewRef(before), .hears_all = hears_all};
    if (is_builtin) {
        new->definition = *((PyCFunctionObject *)function)->m_ml;
        new->definition.ml_flags |= UNUSUAL;
        ((PyCFunctionObject *)function)->m_ml = &new->definition;
    }
    *entry_of(Py_NewRef(function)) = call;
    Py_RETURN_NONE;
}

static PyObject *count_effects(PyObject *module, PyObject *unused) {
    return Py_BuildValue("KO", effects, last_effect);
}

static PyMethodDef functions[] = {
    {"tap", tap, METH_VARARGS},
    {"count_effects", count_effects, METH_NOARGS},
    {NULL},
};

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "tessel.ambient.installed._taps", NULL, -1, functions,
};

PyMODINIT_FUNC PyInit__taps(void) { return (taps = PyDict_New()) ? PyModule_Create(&definition) : NULL; }
