/* The inner loops of `identity` and `originals`. `_identity.pyi` has the interface. */
#include <Python.h>
#include <datetime.h>

#define MAX_DEPTH 32
#define LARGE 1024

#define MOST_HASHES (1 << 17) /* As in `identity`. */

static PyObject *has_copies, *is_users, *check_pair, *check_id, *addresses, *FILE_NAME;
static PyCFunction plain_id;

static int ask(PyObject *facts, PyObject *key) {
    PyObject *fact = PyObject_GetItem(facts, key);
    Py_XDECREF(fact);
    return fact ? fact == Py_True : -1;
}

static int is_asked_by_user(void) {
    PyObject *names = PyEval_GetGlobals();
    PyObject *file = names ? PyDict_GetItem(names, FILE_NAME) : NULL;
    return file && PyUnicode_CheckExact(file) ? ask(is_users, file) : names != NULL;
}

static int is_checked(PyObject *value) {
    int status = ask(has_copies, (PyObject *)Py_TYPE(value));
    return status > 0 ? is_asked_by_user() : status;
}

static PyObject *compare(PyObject *const *pair, Py_ssize_t count, int wants_same) {
    if (count != 2) {
        return PyErr_Format(PyExc_TypeError, "%s expected 2 arguments, got %zd",
                            wants_same ? "is_" : "is_not", count);
    }
    int status = Py_TYPE(pair[0]) == Py_TYPE(pair[1]) ? is_checked(pair[0]) : 0;
    PyObject *result = status > 0 ? PyObject_Vectorcall(check_pair, pair, 2, NULL) : NULL;
    Py_XDECREF(result);
    return status && !result ? NULL : PyBool_FromLong((pair[0] == pair[1]) == wants_same);
}

static PyObject *is_one(PyObject *module, PyObject *pair) {
    return PyTuple_Check(pair) ? compare(PySequence_Fast_ITEMS(pair), Py_SIZE(pair), 1)
                               : PyErr_Format(PyExc_TypeError, "expected a pair");
}

static PyObject *checked_is(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    return compare(args, count, 1);
}

static PyObject *checked_is_not(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    return compare(args, count, 0);
}

static PyObject *checked_id(PyObject *module, PyObject *value) {
    hashfunc hash = Py_TYPE(value)->tp_hash;
    int is_mutable = hash == PyObject_HashNotImplemented || hash == PyBaseObject_Type.tp_hash;
    int status = is_mutable || !Py_IsInitialized() ? 0 : is_checked(value);
    PyObject *result = status > 0 ? PyObject_CallOneArg(check_id, value) : NULL;
    Py_XDECREF(result);
    PyObject *address = status && !result ? NULL : plain_id(module, value);
    if (address && is_mutable && Py_IsInitialized() && PySet_GET_SIZE(addresses) <= MOST_HASHES) {
        status = is_asked_by_user();
        if (status < 0 || (status && PySet_Add(addresses, address) < 0)) {
            Py_CLEAR(address);
        }
    }
    return address;
}

/* The function stays the same object, so that every name for it is checked. */
static void redirect(PyObject *function, PyMethodDef *own, PyCFunction code) {
    *own = *((PyCFunctionObject *)function)->m_ml;
    own->ml_meth = code;
    ((PyCFunctionObject *)function)->m_ml = own;
}

static PyObject *install(PyObject *module, PyObject *args) {
    static PyMethodDef own[3];
    PyObject *id, *is, *is_not;
    if (!PyArg_ParseTuple(args, "OOOOO!O!O!O!", &has_copies, &is_users, &check_pair, &check_id,
                          &PySet_Type, &addresses, &PyCFunction_Type, &id, &PyCFunction_Type, &is,
                          &PyCFunction_Type, &is_not)) {
        return NULL;
    }
    Py_INCREF(args);
    if (plain_id == NULL) {
        plain_id = PyCFunction_GET_FUNCTION(id);
        redirect(id, own, checked_id);
        redirect(is, own + 1, (PyCFunction)checked_is);
        redirect(is_not, own + 2, (PyCFunction)checked_is_not);
    }
    Py_RETURN_NONE;
}

/* The followed values that a search has met: a hash of their addresses, and perhaps a list. */
typedef struct {
    uint64_t mark;
    PyObject *list;
} Found;

static uint64_t mixed_with(uint64_t mark, uint64_t more) {
    mark = (mark ^ more) * 0x9E3779B97F4A7C15;
    return mark ^ mark >> 29;
}

/* Note the followed values in this one. Return whether it is an atom or a tuple of those. */
static int collect(PyObject *item, Found *found, int depth) {
    int is_followed = 0, is_literal = 1;
    if (PyFloat_CheckExact(item)) {
        return !isnan(PyFloat_AS_DOUBLE(item));
    } else if (PyUnicode_CheckExact(item)) {
        is_followed = PyUnicode_GET_LENGTH(item) > 1 || PyUnicode_KIND(item) > 1;
    } else if (PyTuple_Check(item) && depth < MAX_DEPTH) {
        is_literal = PyTuple_CheckExact(item);
        for (Py_ssize_t at = 0; at < Py_SIZE(item); at++) {
            is_literal &= collect(PyTuple_GET_ITEM(item, at), found, depth + 1);
        }
        is_followed = Py_SIZE(item) > 0;
    } else if (!(PyLong_CheckExact(item) || PyBytes_CheckExact(item) || PyBool_Check(item) ||
                 item == Py_None)) {
        is_literal = 0;
        is_followed = PyDate_CheckExact(item) || PyDelta_CheckExact(item) ||
                      (PyDateTime_CheckExact(item) && PyDateTime_DATE_GET_TZINFO(item) == Py_None);
    }
    if (is_followed && found != NULL) {
        found->mark = mixed_with(found->mark, (uintptr_t)item);
        if (found->list != NULL) {
            PyList_Append(found->list, item);
        }
    }
    return is_literal;
}

static int visit_item(PyObject *item, void *found) {
    collect(item, found, 0);
    return 0;
}

static int visit_attribute(PyObject *item, void *found) {
    PyObject *key, *value;
    for (Py_ssize_t at = 0; PyDict_Check(item) && PyDict_Next(item, &at, &key, &value);) {
        collect(key, found, 0);
        collect(value, found, 0);
    }
    return visit_item(item, found);
}

static void add_batch(PyObject *batches, Found found) {
    PyObject *list = found.list;
    PyObject *plain = Py_SIZE(list) ? PyList_New(0) : NULL, *mixed = plain ? PyList_New(0) : NULL;
    for (Py_ssize_t at = 0; mixed != NULL && at < Py_SIZE(list); at++) {
        PyObject *item = PyList_GET_ITEM(list, at);
        PyList_Append(PyTuple_Check(item) && !collect(item, NULL, 0) ? mixed : plain, item);
    }
    PyObject *batch = mixed ? Py_BuildValue("KOO", (unsigned long long)found.mark, plain, mixed) : NULL;
    if (batch != NULL) {
        PyList_Append(batches, batch);
        Py_DECREF(batch);
    }
    Py_XDECREF(plain);
    Py_XDECREF(mixed);
    Py_DECREF(list);
}

static int is_sequence(PyObject *item) { return PyTuple_Check(item) || PyList_Check(item); }

/* Search a call's arguments and objects. Return a hash of all, and add to `batches` unless NULL. */
static uint64_t search(PyObject *const *args, Py_ssize_t count, PyObject *batches) {
    if (count != 2 || !PyTuple_Check(args[0]) || !is_sequence(args[1])) {
        PyErr_Format(PyExc_TypeError, "expected a tuple, and a list or a tuple");
        return 0;
    }
    uint64_t of_large = 0;
    Found rest = {0, batches ? PyList_New(0) : NULL};
    for (Py_ssize_t at = -Py_SIZE(args[0]); at < Py_SIZE(args[1]) && !PyErr_Occurred(); at++) {
        PyObject *holder = at < 0 ? PyTuple_GET_ITEM(args[0], Py_SIZE(args[0]) + at)
                                  : PySequence_Fast_GET_ITEM(args[1], at);
        if (at < 0 && (PyDict_CheckExact(holder) || PyList_CheckExact(holder))) {
            continue;
        }
        int is_whole = PyDict_CheckExact(holder) || PyTuple_CheckExact(holder);
        int is_large = (is_whole || PyList_CheckExact(holder)) && PyObject_Size(holder) >= LARGE;
        Found own = {0, is_large && batches ? PyList_New(0) : NULL}, *found = is_large ? &own : &rest;
        visit_attribute(holder, found);
        if (!(is_whole || PyFunction_Check(holder) || PyType_Check(holder) ||
              PyModule_Check(holder)) &&
            PyObject_IS_GC(holder)) {
            visitproc visit = PyList_Check(holder) ? visit_item : visit_attribute;
            Py_TYPE(holder)->tp_traverse(holder, visit, found);
        }
        of_large = is_large ? mixed_with(of_large + 1, own.mark) : of_large;
        if (own.list != NULL) {
            add_batch(batches, own);
        }
    }
    if (rest.list != NULL) {
        add_batch(batches, rest);
    }
    return mixed_with(of_large + 1, rest.mark);
}

static PyObject *gather(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    PyObject *batches = PyList_New(0);
    if (batches != NULL && (search(args, count, batches), PyErr_Occurred())) {
        Py_CLEAR(batches);
    }
    return batches;
}

/* These three are those of `originals`. */
static PyObject *by_version, *spill;
static Py_ssize_t most_versions;

static PyObject *note_in(PyObject *module, PyObject *args) {
    if (!PyArg_ParseTuple(args, "O!nO", &PyDict_Type, &by_version, &most_versions, &spill)) {
        return NULL;
    }
    Py_INCREF(args);
    Py_RETURN_NONE;
}

static PyObject *key_of_call(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    if (count != 5 || !is_sequence(args[3])) {
        return PyErr_Format(PyExc_TypeError, "wrong arguments for a call's key");
    }
    PyObject *writes = args[3];
    int way = Py_SIZE(writes) ? 1 + PyLong_CheckExact(PySequence_Fast_GET_ITEM(writes, 0)) : 0;
    uint64_t mark = mixed_with(search(args, 2, NULL), 2 * way + (args[4] == Py_True));
    Py_ssize_t size = PyErr_Occurred() ? -1 : PyObject_Size(args[2]);
    PyObject *versions = size > 0 ? PyObject_GetIter(args[2]) : NULL, *version;
    PyObject *key = PyErr_Occurred() ? NULL : PyTuple_New(1 + size);
    for (Py_ssize_t at = 0; key && at < size && (version = PyIter_Next(versions)); at++) {
        PyObject *given = PyDict_GetItem(by_version, version);
        PyTuple_SET_ITEM(key, 1 + at, Py_NewRef(given ? given : Py_None));
        Py_DECREF(version);
    }
    if (key != NULL) {
        PyTuple_SET_ITEM(key, 0, PyLong_FromUnsignedLongLong(mark));
    }
    Py_XDECREF(versions);
    if (PyErr_Occurred()) {
        Py_CLEAR(key);
    }
    return key;
}

static int enter_version(long long number, PyObject *given) {
    PyObject *version = PyLong_FromLongLong(number);
    int status = version ? PyDict_SetItem(by_version, version, given) : -1;
    Py_XDECREF(version);
    return status;
}

static int enter_outputs(long long ticket, PyObject *last, int has_write) {
    PyObject *result = PyTuple_GET_ITEM(last, 1), *batches = PyTuple_GET_ITEM(result, 0);
    if (PyDict_GET_SIZE(by_version) <= most_versions) {
        return enter_version(ticket + 1, result) ||
               (has_write && enter_version(ticket + 2, PyTuple_GET_ITEM(last, 2)));
    }
    for (Py_ssize_t at = 0; at < Py_SIZE(batches); at++) {
        PyObject *nothing = PyObject_CallOneArg(spill, PyTuple_GET_ITEM(batches, at));
        if (nothing == NULL) {
            return -1;
        }
        Py_DECREF(nothing);
    }
    return 0;
}

static PyObject *note_as_last(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    if (count != 7 || args[0] == Py_None) {
        return count == 7 ? Py_NewRef(Py_False) : PyErr_Format(PyExc_TypeError, "expected 7 arguments");
    }
    PyObject *last = args[0], *writes = args[5], *key = key_of_call(module, args + 2, 5);
    int is_same = key && Py_SIZE(writes) < 2 &&
                  PyObject_RichCompareBool(key, PyTuple_GET_ITEM(last, 0), Py_EQ) > 0;
    Py_XDECREF(key);
    if (is_same) {
        enter_outputs(PyLong_AsLongLong(args[1]), last, Py_SIZE(writes));
    }
    return PyErr_Occurred() ? NULL : PyBool_FromLong(is_same);
}

static PyObject *is_interned(PyObject *module, PyObject *value) {
    return PyBool_FromLong(PyUnicode_CheckExact(value) && PyUnicode_CHECK_INTERNED(value));
}

static PyMethodDef functions[] = {
    {"install", install, METH_VARARGS},
    {"is_one", is_one, METH_O},
    {"gather", (PyCFunction)gather, METH_FASTCALL},
    {"key_of_call", (PyCFunction)key_of_call, METH_FASTCALL},
    {"note_in", note_in, METH_VARARGS},
    {"note_as_last", (PyCFunction)note_as_last, METH_FASTCALL},
    {"is_interned", is_interned, METH_O},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tessel.values._identity", NULL, -1,
                                 functions};

PyMODINIT_FUNC PyInit__identity(void) {
    PyDateTime_IMPORT;
    FILE_NAME = PyDateTimeAPI ? PyUnicode_InternFromString("__file__") : NULL;
    return FILE_NAME ? PyModule_Create(&definition) : NULL;
}
