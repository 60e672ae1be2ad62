/* A set's hash table, on which the order of its items depends. See the interface in the .pyi file. */
#include <Python.h>

static PyObject *removed; /* What a slot holds once its item has gone. */

static PyObject *slots_of(PyObject *module, PyObject *value) {
    if (!PyAnySet_Check(value)) {
        return PyErr_Format(PyExc_TypeError, "not a set");
    }
    PySetObject *set = (PySetObject *)value;
    PyObject *slots = PyList_New(0);
    for (Py_ssize_t at = 0; slots && at <= set->mask; at++) {
        PyObject *key = set->table[at].key;
        PyObject *slot = key == Py_None || key == Py_Ellipsis
                             ? Py_BuildValue("[O]", key)
                             : Py_NewRef(!key ? Py_None : key == removed ? Py_Ellipsis : key);
        if (slot == NULL || PyList_Append(slots, slot) < 0) {
            Py_CLEAR(slots);
        }
        Py_XDECREF(slot);
    }
    return slots;
}

static PyObject *finger_of(PyObject *module, PyObject *value) {
    if (!PyAnySet_Check(value)) {
        return PyErr_Format(PyExc_TypeError, "not a set");
    }
    return PyLong_FromSsize_t(((PySetObject *)value)->finger);
}

static void release(setentry *table, Py_ssize_t size) {
    for (Py_ssize_t at = 0; at < size; at++) {
        if (table[at].key != removed) {
            Py_XDECREF(table[at].key);
        }
    }
}

static PyObject *arrange(PyObject *module, PyObject *args) {
    PySetObject *set;
    PyObject *slots;
    Py_ssize_t finger = 0;
    if (!PyArg_ParseTuple(args, "OO!|n", &set, &PyTuple_Type, &slots, &finger)) {
        return NULL;
    }
    Py_ssize_t size = PyTuple_GET_SIZE(slots), used = 0, fill = 0;
    setentry *table = PyMem_Calloc(size, sizeof *table), small[PySet_MINSIZE];
    if (table == NULL) {
        return PyErr_NoMemory();
    }
    for (Py_ssize_t at = 0; at < size && !PyErr_Occurred(); at++) {
        PyObject *key = PyTuple_GET_ITEM(slots, at);
        fill += key != Py_None;
        if (key == Py_Ellipsis) {
            table[at] = (setentry){removed, -1};
        } else if (key != Py_None) {
            key = PyList_CheckExact(key) && PyList_GET_SIZE(key) ? PyList_GET_ITEM(key, 0) : key;
            table[at] = (setentry){Py_NewRef(key), PyObject_Hash(key)};
            used++;
        }
    }
    if (!PyAnySet_Check(set) || size < PySet_MINSIZE || size & (size - 1) || fill == size) {
        PyErr_SetString(PyExc_ValueError, "no set has such a table");
    }
    if (PyErr_Occurred()) {
        release(table, size);
        PyMem_Free(table);
        return NULL;
    }
    Py_ssize_t old_size = set->mask + 1;
    setentry *old = set->table == set->smalltable ? memcpy(small, set->table, sizeof small) : set->table;
    set->table = table;
    if (size == PySet_MINSIZE) {
        set->table = memcpy(set->smalltable, table, sizeof small);
        PyMem_Free(table);
    }
    set->mask = size - 1;
    set->used = used;
    set->fill = fill;
    set->finger = finger;
    release(old, old_size);
    if (old != small) {
        PyMem_Free(old);
    }
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {
    {"slots_of", slots_of, METH_O},
    {"finger_of", finger_of, METH_O},
    {"arrange", arrange, METH_VARARGS},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tessel.values._sets", NULL, -1, functions};

PyMODINIT_FUNC PyInit__sets(void) {
    PyObject *set = PySet_New(NULL);
    if (set == NULL || PySet_Add(set, Py_False) < 0 || PySet_Discard(set, Py_False) < 0) {
        Py_XDECREF(set);
        return NULL;
    }
    removed = ((PySetObject *)set)->table[0].key;
    Py_DECREF(set);
    return PyModule_Create(&definition);
}
