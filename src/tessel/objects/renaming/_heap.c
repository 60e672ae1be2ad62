/* Looks at the heap that no other thread can interrupt. `_heap.pyi` has the interface.
 *
 * In Python 3.11 any allocation may start the collector, whose callbacks and finalizers let other
 * threads run. One of those may then leave a frame that is being read. So the collector is paused.
 * A tuple that another thread is filling must not gain a reference either, or it cannot be resized.
 */
#include <Python.h>

#include "../../_common.h"
#include "../../cpython/_internals.h"

static PyObject *get_objects, *get_referents, *current_frames, *namespace_class;

/* When a trace function returns, Python unbinds each variable that its frame's copy lacks. */
static int is_any_thread_tracing(void) {
    PyThreadState *thread = PyInterpreterState_ThreadHead(PyInterpreterState_Get());
    while (thread != NULL && !thread->tracing) {
        thread = PyThreadState_Next(thread);
    }
    return thread != NULL;
}

/* Other names, which `exec` has set, have no home but the copy. */
static int forget_variables(PyObject *copy, PyCodeObject *code) {
    for (Py_ssize_t at = 0; at < PyTuple_GET_SIZE(code->co_localsplusnames); at++) {
        PyObject *name = PyTuple_GET_ITEM(code->co_localsplusnames, at);
        int is_there = PyDict_Contains(copy, name);
        if (is_there < 0 || (is_there && PyDict_DelItem(copy, name) < 0)) {
            return -1;
        }
    }
    return 0;
}

static int add_variables(PyObject *found, PyFrameObject *frame) {
    PyCodeObject *code = PyFrame_GetCode(frame);
    Py_DECREF(code); /* The frame has it too. */
    if (!(code->co_flags & CO_OPTIMIZED)) {
        return 0;
    }
    PyObject *variables = PyFrame_GetLocals(frame);
    PyObject *values = variables ? PyMapping_Values(variables) : NULL;
    int status = values ? PyList_SetSlice(found, PY_SSIZE_T_MAX, PY_SSIZE_T_MAX, values) : -1;
    /* Before 3.13 this is a copy that the frame keeps, and it would keep them alive. */
    if (status == 0 && PyDict_CheckExact(variables) && Py_REFCNT(variables) == 2 &&
        !is_any_thread_tracing()) {
        status = forget_variables(variables, code);
    }
    Py_XDECREF(values);
    Py_XDECREF(variables);
    return status;
}

static int add_running(PyObject *found) {
    PyObject *innermost, *frames = PyObject_CallNoArgs(current_frames);
    int status = frames ? 0 : -1;
    for (Py_ssize_t at = 0; status == 0 && PyDict_Next(frames, &at, NULL, &innermost);) {
        PyFrameObject *frame = (PyFrameObject *)Py_NewRef(innermost);
        while (frame != NULL) {
            status = add_variables(found, frame);
            Py_SETREF(frame, status == 0 ? PyFrame_GetBack(frame) : NULL);
        }
        status = PyErr_Occurred() ? -1 : 0;
    }
    Py_XDECREF(frames);
    return status;
}

static PyObject *referents(PyObject *module, PyObject *unused) {
    int was_enabled = PyGC_Disable();
    PyObject *holders = PyObject_CallNoArgs(get_objects);
    PyObject *found = holders ? PyObject_Vectorcall(get_referents, PySequence_Fast_ITEMS(holders),
                                                    PyList_GET_SIZE(holders), NULL)
                              : NULL;
    Py_XDECREF(holders);
    /* This comes second, so that `found` keeps alive what reading a frame's variables replaces. */
    if (found != NULL && add_running(found) < 0) {
        Py_CLEAR(found);
    }
    if (was_enabled) {
        PyGC_Enable();
    }
    return found;
}

typedef struct {
    PyObject *classes, *found;
} Sieve;

static int add_if_wanted(PyObject *item, void *given) {
    Sieve *sieve = given;
    int is_wanted =
        (PyDict_CheckExact(item) || PyTuple_CheckExact(item)) && !PyObject_GC_IsTracked(item);
    for (Py_ssize_t at = 0; !is_wanted && at < PyTuple_GET_SIZE(sieve->classes); at++) {
        is_wanted = PyTuple_GET_ITEM(sieve->classes, at) == (PyObject *)Py_TYPE(item);
    }
    return is_wanted ? PyList_Append(sieve->found, item) : 0;
}

static PyObject *sifted_referents(PyObject *module, PyObject *args) {
    PyObject *classes, *holders = NULL;
    if (!PyArg_ParseTuple(args, "O!|O!", &PyTuple_Type, &classes, &PyList_Type, &holders)) {
        return NULL;
    }
    int was_enabled = PyGC_Disable(), is_whole = holders == NULL;
    holders = is_whole ? PyObject_CallNoArgs(get_objects) : Py_NewRef(holders);
    Sieve sieve = {classes, holders ? PyList_New(0) : NULL};
    for (Py_ssize_t at = 0; sieve.found != NULL && at < PyList_GET_SIZE(holders); at++) {
        PyObject *holder = PyList_GET_ITEM(holders, at);
        if (Py_TYPE(holder)->tp_traverse(holder, add_if_wanted, &sieve) < 0) {
            Py_CLEAR(sieve.found);
        }
    }
    Py_XDECREF(holders);
    if (is_whole && sieve.found != NULL && add_running(sieve.found) < 0) {
        Py_CLEAR(sieve.found);
    }
    if (was_enabled) {
        PyGC_Enable();
    }
    return sieve.found;
}

static PyObject *running(PyObject *module, PyObject *unused) {
    int was_enabled = PyGC_Disable();
    PyObject *found = PyList_New(0);
    if (found != NULL && add_running(found) < 0) {
        Py_CLEAR(found);
    }
    if (was_enabled) {
        PyGC_Enable();
    }
    return found;
}

static int add_if_untracked(PyObject *item, void *found) {
    if (PyUnicode_CheckExact(item) || PyLong_Check(item) || PyFloat_Check(item) ||
        PyCode_Check(item) || PyType_Check(item) || item == Py_None || PyObject_GC_IsTracked(item)) {
        return 0;
    }
    if (!PyDict_CheckExact(item) && !PyTuple_CheckExact(item)) {
        return PyList_Append(found, item);
    }
    if (Py_EnterRecursiveCall("")) {
        PyErr_Clear();
        return 0;
    }
    int status = Py_TYPE(item)->tp_traverse(item, add_if_untracked, found);
    Py_LeaveRecursiveCall();
    return status;
}

static PyObject *unusual_objects(PyObject *module, PyObject *unused) {
    int was_enabled = PyGC_Disable();
    PyObject *variables = running(module, NULL);
    PyObject *holders = variables ? PyObject_CallNoArgs(get_objects) : NULL;
    PyObject *found = holders ? PyList_New(0) : NULL;
    for (Py_ssize_t at = 0; found != NULL && at < PyList_GET_SIZE(holders); at++) {
        PyObject *item = PyList_GET_ITEM(holders, at);
        int is_usual = PyTuple_Check(item) || PyDict_CheckExact(item) || PyList_CheckExact(item) ||
                       PyFunction_Check(item) || PyCell_Check(item) || PyType_Check(item) ||
                       PyWeakref_CheckRefExact(item) || PyCFunction_CheckExact(item);
        if ((!is_usual && PyList_Append(found, item) < 0) ||
            Py_TYPE(item)->tp_traverse(item, add_if_untracked, found) < 0) {
            Py_CLEAR(found);
        }
    }
    Py_XDECREF(holders);
    Py_XDECREF(variables);
    if (was_enabled) {
        PyGC_Enable();
    }
    return found;
}

static PyObject *owners, *own_callback;

/* A callback of ours tells a weak reference from the script's. */
static PyObject *do_nothing(PyObject *unused, PyObject *reference) { Py_RETURN_NONE; }

static int note_owner(PyObject *owner, PyObject *names) {
    int was_enabled = PyGC_Disable();
    PyObject *key = PyLong_FromVoidPtr(names);
    PyObject *reference = PyType_SUPPORTS_WEAKREFS(Py_TYPE(owner)) ? PyWeakref_NewRef(owner, own_callback)
                                                                   : Py_NewRef(Py_None);
    int status = key && reference ? PyDict_SetItem(owners, key, reference) : -1;
    Py_XDECREF(key);
    Py_XDECREF(reference);
    if (was_enabled) {
        PyGC_Enable();
    }
    return status;
}

static PyObject *get_dict(PyObject *owner, void *usual) {
    PyObject *names = get_as_usual(owner, usual);
    if (names != NULL && note_owner(owner, names) < 0) {
        Py_CLEAR(names);
    }
    return names;
}

static int set_dict(PyObject *owner, PyObject *names, void *usual) {
    return set_as_usual(owner, names, usual) < 0 ? -1 : names ? note_owner(owner, names) : 0;
}

static PyObject *watch_dicts_of(PyObject *module, PyObject *cls) {
    return intercept_attribute(cls, "__dict__", get_dict, set_dict) ? NULL : Py_NewRef(Py_None);
}

static PyObject *note_dict_of(PyObject *module, PyObject *owner) {
    return get_dict(owner, &(PyGetSetDef){.get = PyObject_GenericGetDict});
}

static PyObject *note_other_owner(PyObject *module, PyObject *args) {
    PyObject *owner, *table;
    int failed = !PyArg_ParseTuple(args, "OO", &owner, &table) || note_owner(owner, table) < 0;
    return failed ? NULL : Py_NewRef(Py_None);
}

static PyObject *all_but_tuples(PyObject *module, PyObject *args) {
    PyObject *found = PyObject_Call(get_objects, args, NULL);
    if (found == NULL) {
        return NULL;
    }
    Py_ssize_t kept = 0;
    for (Py_ssize_t at = 0; at < PyList_GET_SIZE(found); at++) {
        PyObject *item = PyList_GET_ITEM(found, at);
        if (PyTuple_CheckExact(item)) {
            Py_DECREF(item); /* Whatever had it before still does. */
        } else {
            PyList_SET_ITEM(found, kept++, item);
        }
    }
    Py_SET_SIZE(found, kept);
    return found;
}

static int raise_kept(void *error) {
    PyErr_SetObject((PyObject *)Py_TYPE((PyObject *)error), error);
    Py_DECREF((PyObject *)error);
    return -1;
}

static PyObject *uninterrupted(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    if (count < 1) {
        return PyErr_Format(PyExc_TypeError, "a function is needed");
    }
    PyObject *result = PyObject_Vectorcall(args[0], args + 1, count - 1, NULL);
    if (result != NULL) {
        return result;
    }
    PyObject *type, *error, *traceback;
    PyErr_Fetch(&type, &error, &traceback);
    PyErr_NormalizeException(&type, &error, &traceback);
    Py_XDECREF(type);
    Py_XDECREF(traceback);
    /* If this fails too, the error was the function's own, and not a signal handler's. */
    result = PyObject_Vectorcall(args[0], args + 1, count - 1, NULL);
    if (result == NULL || Py_AddPendingCall(raise_kept, error) < 0) {
        Py_DECREF(error);
    }
    return result;
}

/* The pointers from the last collection, and the ids of what older ones point to, or once did. */
static PyObject *recent, *targets;

/* It may say yes too often; `pointers.is_pointer` has the last word. */
static int may_be_pointer(PyObject *item) {
    static const char *endings[] = {"iterator", "_keys",         "_values",        "_items",
                                    "proxy",    "managedbuffer", "method-wrapper", NULL};
    const char *name = Py_TYPE(item)->tp_name;
    size_t length = strlen(name);
    for (const char **ending = endings; *ending != NULL; ending++) {
        if (length >= strlen(*ending) && !strcmp(name + length - strlen(*ending), *ending)) {
            return 1;
        }
    }
    return PyCFunction_Check(item) || (PyMethod_Check(item) && !PyFunction_Check(PyMethod_GET_FUNCTION(item)));
}

static int add_target(PyObject *target, void *unused) {
    PyObject *key = PyLong_FromVoidPtr(target);
    int status = key ? PySet_Add(targets, key) : -1;
    Py_XDECREF(key);
    return status;
}

static PyObject *let_go(PyObject *module, PyObject *unused) {
    for (Py_ssize_t at = 0; at < PyList_GET_SIZE(recent); at++) {
        PyObject *item = PyList_GET_ITEM(recent, at);
        if (Py_REFCNT(item) > 1 && Py_TYPE(item)->tp_traverse(item, add_target, NULL) < 0) {
            return NULL;
        }
    }
    return PyList_SetSlice(recent, 0, PY_SSIZE_T_MAX, NULL) < 0 ? NULL : Py_NewRef(Py_None);
}

static PyObject *on_collection(PyObject *module, PyObject *args) {
    const char *phase;
    PyObject *details;
    if (!PyArg_ParseTuple(args, "sO!", &phase, &PyDict_Type, &details)) {
        return NULL;
    }
    if (strcmp(phase, "start") != 0) {
        Py_RETURN_NONE;
    }
    /* This may run finalizers and audit hooks, and so other threads. Once `young` is had, no more. */
    Py_XDECREF(let_go(module, NULL));
    PyObject *young = PyErr_Occurred() ? NULL : PyObject_CallFunction(get_objects, "i", 0);
    if (young == NULL) {
        return NULL;
    }
    PyObject *generation = PyDict_GetItemString(details, "generation");
    int status = 0, is_full = generation != NULL && PyLong_AsLong(generation) == 2;
    for (Py_ssize_t at = 0; status == 0 && at < PyList_GET_SIZE(young); at++) {
        PyObject *item = PyList_GET_ITEM(young, at);
        if (PyModule_Check(item) || PyObject_TypeCheck(item, (PyTypeObject *)namespace_class)) {
            status = Py_TYPE(item)->tp_traverse(item, add_target, NULL);
        } else if (may_be_pointer(item)) { /* A full collection must find all the garbage. */
            status = is_full ? Py_TYPE(item)->tp_traverse(item, add_target, NULL)
                             : PyList_Append(recent, item);
        }
    }
    Py_DECREF(young);
    return status < 0 ? NULL : Py_NewRef(Py_None);
}

static PyMethodDef functions[] = {
    {"uninterrupted", (PyCFunction)(void (*)(void))uninterrupted, METH_FASTCALL},
    {"on_collection", on_collection, METH_VARARGS},
    {"let_go", let_go, METH_NOARGS},
    {"referents", referents, METH_NOARGS},
    {"sifted_referents", sifted_referents, METH_VARARGS},
    {"do_nothing", do_nothing, METH_O},
    {"running", running, METH_NOARGS},
    {"unusual_objects", unusual_objects, METH_NOARGS},
    {"watch_dicts_of", watch_dicts_of, METH_O},
    {"note_dict_of", note_dict_of, METH_O},
    {"note_owner", note_other_owner, METH_VARARGS},
    {"all_but_tuples", all_but_tuples, METH_VARARGS},
    {NULL},
};

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "tessel.objects.renaming._heap", NULL, -1, functions,
};

PyMODINIT_FUNC PyInit__heap(void) {
    if (!(get_objects = import_from("gc", "get_objects")) ||
        !(get_referents = import_from("gc", "get_referents")) ||
        !(current_frames = import_from("sys", "_current_frames")) || !(recent = PyList_New(0)) ||
        !(namespace_class = import_from("types", "SimpleNamespace")) ||
        !(targets = PySet_New(NULL)) || !(owners = PyDict_New())) {
        return NULL;
    }
    PyObject *module = PyModule_Create(&definition);
    if (module != NULL && (PyModule_AddObjectRef(module, "targets", targets) < 0 ||
                           PyModule_AddObjectRef(module, "owners", owners) < 0 ||
                           !(own_callback = PyObject_GetAttrString(module, "do_nothing")))) {
        Py_CLEAR(module);
    }
    return module;
}
