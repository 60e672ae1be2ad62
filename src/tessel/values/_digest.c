/* Hashing objects apart from the objects inside them, by the thousand. `_digest.pyi` has the
 * interface, and `outlines.py` says how each class is treated.
 */
#include <Python.h>

#include <stddef.h>
#include <structmember.h>

#include "../_common.h"

enum { OPAQUE, FIELDS, ARRAY }; /* Kinds of object. */
#define MAX_ARRAY_BYTES 16384

/* By class. Both are dicts with `__missing__`. */
static PyObject *kinds, *stand_ins;
static PyObject *refresh_name, *holds_name;

/* How a NumPy array begins. */
typedef struct {
    PyObject_HEAD
    char *data;
    int dimensions;
    Py_ssize_t *shape, *strides;
    PyObject *base, *dtype;
    int flags;
} Array;
enum { ROWS_PACKED = 1, COLUMNS_PACKED = 2 };

static void mix(uint64_t *hash, uint64_t word) {
    __uint128_t product = (__uint128_t)(*hash ^ word ^ 0xA0761D6478BD642Fu) * 0xE7037ED1A0B428DBu;
    *hash = (uint64_t)product ^ (uint64_t)(product >> 64);
}

static void mix_bytes(uint64_t *hash, const void *start, size_t size) {
    const char *bytes = start;
    uint64_t word, words[4], lanes[4] = {0};
    if (size >= sizeof words) { /* Multiplications that need not wait for each other. */
        for (; size >= sizeof words; bytes += sizeof words, size -= sizeof words) {
            for (int lane = 0; lane < 4; lane++) {
                memcpy(&words[lane], bytes + lane * sizeof word, sizeof word);
                mix(&lanes[lane], words[lane]);
            }
        }
        for (int lane = 0; lane < 4; lane++) {
            mix(hash, lanes[lane]);
        }
    }
    for (; size >= sizeof word; bytes += sizeof word, size -= sizeof word) {
        memcpy(&word, bytes, sizeof word);
        mix(hash, word);
    }
    for (word = 1; size > 0; size--) {
        word = word << 8 | (unsigned char)*bytes++;
    }
    mix(hash, word);
}

static PyObject *look_up(PyObject *table, PyObject *instance) {
    PyObject *cls = (PyObject *)Py_TYPE(instance), *known = PyDict_GetItemWithError(table, cls);
    return known != NULL ? Py_NewRef(known) : PyObject_GetItem(table, cls);
}

/* This and the like return -1 with an exception. */
static int mix_item(PyObject *item, void *hash);

static int mix_and_drop(PyObject *item, uint64_t *hash) {
    int status = item == NULL ? -1 : mix_item(item, hash);
    Py_XDECREF(item);
    return status;
}

static int mix_sequence(PyObject *items, uint64_t *hash) {
    mix(hash, Py_SIZE(items));
    for (Py_ssize_t at = 0; at < Py_SIZE(items); at++) {
        if (mix_and_drop(Py_NewRef(PySequence_Fast_GET_ITEM(items, at)), hash) < 0) {
            return -1;
        }
    }
    return 0;
}

static int mix_entries(PyObject *table, uint64_t *hash) {
    PyObject *key, *item;
    mix(hash, PyDict_GET_SIZE(table));
    for (Py_ssize_t at = 0; PyDict_Next(table, &at, &key, &item);) {
        Py_INCREF(item);
        int status = mix_and_drop(Py_NewRef(key), hash);
        if ((mix_and_drop(item, hash) | status) < 0) {
            return -1;
        }
    }
    return 0;
}

static PyObject *NUMPY_NAN, *MATH_NAN;

static int mix_other(PyObject *item, uint64_t *hash) {
    PyObject *stand_in = look_up(stand_ins, item);
    Py_buffer view;
    int status = stand_in == NULL ? -1 : 0;
    if (stand_in == Py_None) {
        mix(hash, (uintptr_t)item);
    } else if (stand_in == Py_True) {
        if ((status = PyObject_GetBuffer(item, &view, PyBUF_SIMPLE)) == 0) {
            mix(hash, (uintptr_t)Py_TYPE(item));
            mix_bytes(hash, view.buf, view.len);
            PyBuffer_Release(&view);
        }
    } else if (stand_in != NULL) {
        mix(hash, (uintptr_t)Py_TYPE(item));
        status = mix_and_drop(PyObject_CallOneArg(stand_in, item), hash);
    }
    Py_XDECREF(stand_in);
    return status;
}

static int mix_item(PyObject *item, void *hash) {
    uint64_t word;
    if (PyUnicode_CheckExact(item) || PyBytes_CheckExact(item)) {
        word = PyObject_Hash(item) ^ PyObject_Length(item); /* "ab" hashes as "\u6261" does. */
    } else if (PyFloat_CheckExact(item)) {
        memcpy(&word, &((PyFloatObject *)item)->ob_fval, sizeof word);
        if (item == NUMPY_NAN || item == MATH_NAN) { /* No table holds another NaN. */
            mix(hash, 1 + (item == MATH_NAN));
        }
    } else if (PyLong_CheckExact(item)) {
        int overflow;
        word = PyLong_AsLongLongAndOverflow(item, &overflow);
        if (overflow && mix_and_drop(PyNumber_ToBase(item, 16), hash) < 0) {
            return -1;
        }
    } else if (PyTuple_CheckExact(item)) {
        if (Py_EnterRecursiveCall(" in a tuple")) {
            return -1;
        }
        int status = mix_sequence(item, hash);
        Py_LeaveRecursiveCall();
        return status;
    } else if (PyDict_CheckExact(item) || PyList_CheckExact(item) || item == Py_None) {
        mix(hash, (uintptr_t)item);
        return 0;
    } else {
        return mix_other(item, hash);
    }
    mix(hash, (uintptr_t)Py_TYPE(item));
    mix(hash, word);
    return 0;
}

/* This and `mix_object` return 0 if they cannot tell. */
static int mix_array(Array *array, uint64_t *hash, int is_guarded) {
    Py_ssize_t size = 0; /* In a packed array, the largest stride spans all of it. */
    for (int axis = 0; axis < array->dimensions; axis++) {
        Py_ssize_t length = array->shape[axis], stride = array->strides[axis];
        mix(hash, length);
        mix(hash, stride);
        size = length == 0 || size < 0 ? -1 : Py_MAX(size, length > 1 ? length * stride : 0);
    }
    mix(hash, (uintptr_t)array->dtype);
    if (is_guarded || size < 0) {
        mix(hash, (uintptr_t)array->data);
    } else if (array->flags & (ROWS_PACKED | COLUMNS_PACKED) && 0 < size && size <= MAX_ARRAY_BYTES) {
        mix_bytes(hash, array->data, size);
    } else {
        return 0;
    }
    return 1;
}

/* Mixing may run Python code, and so let another thread drop the field. */
static int mix_field(PyObject *item, void *hash) { return mix_and_drop(Py_NewRef(item), hash); }

static int mix_fields(PyObject *value, uint64_t *hash) {
    if (Py_TYPE(value)->tp_dictoffset != 0) {
        PyObject *names = PyObject_GenericGetDict(value, NULL);
        int status = names == NULL ? -1 : mix_entries(names, hash);
        Py_XDECREF(names);
        if (status < 0) {
            return -1;
        }
    }
    /* A dict does not show its keys to the collector if they are strings. */
    if (PyDict_Check(value) && mix_entries(value, hash) < 0) {
        return -1;
    }
    return PyObject_IS_GC(value) ? Py_TYPE(value)->tp_traverse(value, mix_field, hash) : 0;
}

static int mix_object(PyObject *value, uint64_t *hash, int is_guarded) {
    if (PyDict_CheckExact(value)) {
        return mix_entries(value, hash) < 0 ? -1 : 1;
    }
    if (PyList_CheckExact(value)) {
        return mix_sequence(value, hash) < 0 ? -1 : 1;
    }
    PyObject *found = look_up(kinds, value);
    long kind = found == NULL ? -1 : PyLong_AsLong(found);
    Py_XDECREF(found);
    switch (kind) {
    case OPAQUE:
        return 0;
    case FIELDS:
        return mix_fields(value, hash) < 0 ? -1 : 1;
    case ARRAY:
        return mix_array((Array *)value, hash, is_guarded);
    default:
        return -1;
    }
}

typedef struct {
    PyObject_HEAD
    PyObject *instance, *guard;
    uint64_t digest, dict_version;
    double sampled;
    Py_ssize_t unnamed;
    char saw_write;
} Sample;

static int sample_traverse(Sample *self, visitproc visit, void *arg) {
    Py_VISIT(self->instance);
    Py_VISIT(self->guard);
    return 0;
}

static int sample_clear(Sample *self) {
    Py_CLEAR(self->instance);
    Py_CLEAR(self->guard);
    return 0;
}

static void sample_dealloc(Sample *self) {
    PyObject_GC_UnTrack(self);
    sample_clear(self);
    Py_TYPE(self)->tp_free(self);
}

static PyMemberDef sample_members[] = {
    {"instance", T_OBJECT, offsetof(Sample, instance)},
    {"guard", T_OBJECT, offsetof(Sample, guard)},
    {"digest", T_ULONGLONG, offsetof(Sample, digest)},
    {"sampled", T_DOUBLE, offsetof(Sample, sampled)},
    {"unnamed", T_PYSSIZET, offsetof(Sample, unnamed)},
    {"saw_write", T_BOOL, offsetof(Sample, saw_write)},
    {NULL},
};

static PyTypeObject SampleType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tessel.values._digest.Sample",
    .tp_basicsize = sizeof(Sample),
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_HAVE_GC | Py_TPFLAGS_BASETYPE,
    .tp_new = PyType_GenericNew,
    .tp_traverse = (traverseproc)sample_traverse,
    .tp_clear = (inquiry)sample_clear,
    .tp_dealloc = (destructor)sample_dealloc,
    .tp_members = sample_members,
};

/* Return whether a sample's guard holds. `done` has the refreshers that were called. */
static int is_guarded(Sample *sample, PyObject **done) {
    if (sample->guard == NULL || sample->guard == Py_None) {
        return 0;
    }
    if (*done == NULL && (*done = PySet_New(NULL)) == NULL) {
        return -1;
    }
    PyObject *guard = Py_NewRef(sample->guard), *refresh = PyObject_GetAttr(guard, refresh_name);
    int status = refresh == NULL ? -1 : PySet_Contains(*done, refresh);
    if (status == 0) {
        PyObject *result = PyObject_CallNoArgs(refresh);
        status = result == NULL ? -1 : PySet_Add(*done, refresh);
        Py_XDECREF(result);
    }
    PyObject *holds = status < 0 ? NULL : PyObject_GetAttr(guard, holds_name);
    status = holds == NULL ? -1 : holds == Py_True;
    Py_XDECREF(holds);
    Py_XDECREF(refresh);
    Py_DECREF(guard);
    return status;
}

static int is_as_it_was(Sample *sample, PyObject **done) {
    uint64_t hash = 0, version = 0;
    if (sample->digest == 0) {
        return 0;
    }
    if (PyDict_CheckExact(sample->instance) && (version = dict_version(sample->instance)) &&
        version == sample->dict_version) {
        return 1;
    }
    PyObject *instance = Py_NewRef(sample->instance);
    int status = is_guarded(sample, done);
    status = status < 0 ? -1 : mix_object(instance, &hash, status);
    Py_DECREF(instance);
    if (status > 0 && (status = (hash | 1) == sample->digest)) {
        sample->dict_version = version;
    }
    return status;
}

static PyObject *doubtful(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    double time = count > 1 ? PyFloat_AsDouble(args[1]) : 0;
    PyObject *items = count < 1 || PyErr_Occurred() ? NULL : PyObject_GetIter(args[0]);
    PyObject *found = items == NULL ? NULL : PyList_New(0), *done = NULL, *item;
    while (found != NULL && (item = PyIter_Next(items)) != NULL) {
        Sample *sample = (Sample *)item;
        int status = -1;
        if (!PyObject_TypeCheck(item, &SampleType)) {
            PyErr_Format(PyExc_TypeError, "a %s is not a Sample", Py_TYPE(item)->tp_name);
        } else if (sample->instance == NULL || sample->instance == Py_None ||
                   Py_REFCNT(sample->instance) <= sample->unnamed) {
            status = 0;
        } else if (count > 1 && sample->sampled == time) {
            status = 1;
        } else if ((status = is_as_it_was(sample, &done)) > 0) {
            sample->sampled = time;
            sample->saw_write = count > 2 && args[2] == Py_True;
        }
        if (status < 0 || (status == 0 && PyList_Append(found, item) < 0)) {
            Py_CLEAR(found);
        }
        Py_DECREF(item);
    }
    Py_XDECREF(items);
    Py_XDECREF(done);
    if (PyErr_Occurred()) {
        Py_CLEAR(found);
    }
    return found;
}

static PyObject *digest(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    if (count < 1) {
        return PyErr_Format(PyExc_TypeError, "digest() needs a value");
    }
    uint64_t hash = 0;
    int status = mix_object(args[0], &hash, count > 1 && args[1] == Py_True);
    return status < 0 ? NULL : PyLong_FromUnsignedLongLong(status ? hash | 1 : 0);
}

static PyObject *configure(PyObject *module, PyObject *args) {
    if (!PyArg_ParseTuple(args, "O!O!", &PyDict_Type, &kinds, &PyDict_Type, &stand_ins)) {
        return NULL;
    }
    Py_INCREF(kinds);
    Py_INCREF(stand_ins);
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {
    {"configure", configure, METH_VARARGS},
    {"digest", (PyCFunction)digest, METH_FASTCALL},
    {"doubtful", (PyCFunction)doubtful, METH_FASTCALL},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tessel.values._digest", NULL, -1,
                                 functions};

PyMODINIT_FUNC PyInit__digest(void) {
    if (!(NUMPY_NAN = import_from("numpy", "nan")) || !(MATH_NAN = import_from("math", "nan"))) {
        return NULL;
    }
    refresh_name = PyUnicode_InternFromString("refresh");
    holds_name = PyUnicode_InternFromString("holds");
    PyObject *module = refresh_name && holds_name ? PyModule_Create(&definition) : NULL;
    if (module != NULL && PyModule_AddType(module, &SampleType) < 0) {
        Py_CLEAR(module);
    }
    return module;
}
