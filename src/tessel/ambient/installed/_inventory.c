/* Which of some thousand containers have changed. It runs at each call and after each task. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "../../_common.h"

typedef struct {
    uint64_t version, hash;
} Mark;

#if PY_VERSION_HEX >= 0x030E0000
/* Dicts no longer have versions, so the watched ones share one. */
static uint64_t changes = 1;
static int watcher = -1;

static int count(PyDict_WatchEvent event, PyObject *table, PyObject *key, PyObject *value) {
    changes++;
    return 0;
}

static uint64_t version_of(PyObject *table, int is_new) {
    if (is_new) {
        PyDict_Watch(watcher, table);
    }
    return ((PyDictObject *)table)->ma_values ? 0 : changes;
}
#else
static uint64_t version_of(PyObject *table, int is_new) { return dict_version(table); }
#endif

static int mix_in(PyObject *item, void *context) {
    uint64_t *hash = context;
    *hash = (*hash ^ (uintptr_t)item) * 0x9E3779B97F4A7C15;
    *hash ^= *hash >> 29;
    return 0;
}

static void mix_in_bytes(PyObject *array, uint64_t *hash) {
    Py_buffer view;
    if (PyType_HasFeature(Py_TYPE(array), Py_TPFLAGS_HEAPTYPE)) {
        return; /* It is trapped. */
    }
    if (PyObject_GetBuffer(array, &view, PyBUF_ANY_CONTIGUOUS) < 0) {
        PyErr_Clear();
        return;
    }
    for (Py_ssize_t at = 0; at < view.len; at += sizeof(uintptr_t)) {
        uintptr_t word = 0;
        memcpy(&word, (char *)view.buf + at, Py_MIN(sizeof word, (size_t)(view.len - at)));
        mix_in((PyObject *)word, hash);
    }
    PyBuffer_Release(&view);
}

static uint64_t hash_of(PyObject *item) {
    uint64_t hash = 1;
    PyObject *key, *value = NULL;
    if (PyDict_Check(item)) {
        for (Py_ssize_t at = 0; PyDict_Next(item, &at, &key, &value);) {
            mix_in(key, &hash);
            mix_in(value, &hash);
        }
    } else if (PyContextVar_CheckExact(item)) {
        PyContextVar_Get(item, NULL, &value);
        mix_in(value, &hash);
        Py_XDECREF(value);
    } else if (!PyObject_IS_GC(item) && !strcmp(Py_TYPE(item)->tp_name, "numpy.ndarray")) {
        mix_in_bytes(item, &hash);
    } else if (PyObject_IS_GC(item)) {
        Py_TYPE(item)->tp_traverse(item, mix_in, &hash);
    }
    return hash;
}

static PyObject *changed(PyObject *module, PyObject *args) {
    PyObject *objects, *all;
    if (!PyArg_ParseTuple(args, "O!Y", &PyList_Type, &objects, &all)) {
        return NULL;
    }
    Py_ssize_t known = PyByteArray_GET_SIZE(all) / sizeof(Mark), total = PyList_GET_SIZE(objects);
    PyObject *found = PyByteArray_Resize(all, total * sizeof(Mark)) < 0 ? NULL : PyList_New(0);
    Mark *mark = (Mark *)PyByteArray_AS_STRING(all);
    for (Py_ssize_t at = 0; found != NULL && at < total; at++, mark++) {
        PyObject *item = PyList_GET_ITEM(objects, at);
        uint64_t version = PyDict_Check(item) ? version_of(item, at >= known) : 0;
        if (at < known && version && version == mark->version) {
            continue;
        }
        uint64_t hash = hash_of(item);
        if (at < known && hash != mark->hash) {
            PyObject *index = PyLong_FromSsize_t(at);
            if (index == NULL || PyList_Append(found, index) < 0) {
                Py_CLEAR(found);
            }
            Py_XDECREF(index);
        }
        *mark = (Mark){version, hash};
    }
    return found;
}

static PyMethodDef functions[] = {{"changed", changed, METH_VARARGS}, {NULL}};

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "tessel.ambient.installed._inventory", NULL, -1, functions,
};

PyMODINIT_FUNC PyInit__inventory(void) {
#if PY_VERSION_HEX >= 0x030E0000
    if ((watcher = PyDict_AddWatcher(count)) < 0) {
        return NULL;
    }
#endif
    return PyModule_Create(&definition);
}
