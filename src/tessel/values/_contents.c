/* Whether any of very many containers has changed, or has got a new owner. See `_contents.pyi`.
 *
 * `Contents` keeps all that they held, so no address can recur, and to compare addresses is exact.
 */
#include <Python.h>

#include "../_common.h"

typedef struct {
    uint64_t version; /* Of a dict, if it has one. */
    Py_ssize_t end;   /* Of its items. */
} Place;

typedef struct {
    PyObject_HEAD
    PyObject *containers, *items; /* A tuple and a list. */
    Place *places;
} Contents;

/* Visit all that a container holds, in order, until `visit` returns other than 0. */
static int visit_items(PyObject *container, visitproc visit, void *arg) {
    if (PyList_CheckExact(container)) {
        for (Py_ssize_t at = 0; at < PyList_GET_SIZE(container); at++) {
            Py_VISIT(PyList_GET_ITEM(container, at));
        }
    } else if (PyDict_CheckExact(container)) {
        PyObject *key, *value;
        for (Py_ssize_t at = 0; PyDict_Next(container, &at, &key, &value);) {
            Py_VISIT(key);
            Py_VISIT(value);
        }
    } else if (PySet_CheckExact(container)) {
        return PySet_Type.tp_traverse(container, visit, arg);
    } else {
        PyObject *names = PyObject_GenericGetDict(container, NULL);
        int status = names == NULL ? -1 : visit((PyObject *)Py_TYPE(container), arg);
        status = status || !PyDict_CheckExact(names) ? status | 1 : visit_items(names, visit, arg);
        Py_XDECREF(names);
        return status;
    }
    return 0;
}

static int append(PyObject *item, void *items) { return PyList_Append(items, item); }

typedef struct {
    PyObject **next, **end;
} Cursor;

static int differs(PyObject *item, void *context) {
    Cursor *cursor = context;
    return cursor->next == cursor->end || *cursor->next++ != item;
}

static uint64_t version_of(PyObject *item) { return PyDict_CheckExact(item) ? dict_version(item) : 0; }

static PyObject *contents_new(PyTypeObject *cls, PyObject *args, PyObject *keywords) {
    PyObject *containers;
    Contents *self = PyArg_ParseTuple(args, "O", &containers) ? (Contents *)cls->tp_alloc(cls, 0) : NULL;
    if (self == NULL || !(self->containers = PySequence_Tuple(containers)) || !(self->items = PyList_New(0))) {
        Py_XDECREF(self);
        return NULL;
    }
    if (!(self->places = PyMem_Calloc(Py_SIZE(self->containers) + 1, sizeof(Place)))) {
        PyErr_NoMemory();
    }
    for (Py_ssize_t at = 0; at < Py_SIZE(self->containers) && !PyErr_Occurred(); at++) {
        PyObject *container = PyTuple_GET_ITEM(self->containers, at);
        visit_items(container, append, self->items);
        self->places[at] = (Place){version_of(container), Py_SIZE(self->items)};
    }
    if (PyErr_Occurred()) {
        Py_CLEAR(self);
    }
    return (PyObject *)self;
}

static PyObject *contents_hold(Contents *self, PyObject *unused) {
    PyObject **items = PySequence_Fast_ITEMS(self->items);
    for (Py_ssize_t at = 0, start = 0; at < Py_SIZE(self->containers); start = self->places[at++].end) {
        PyObject *container = PyTuple_GET_ITEM(self->containers, at);
        Place place = self->places[at];
        Cursor cursor = {items + start, items + place.end};
        if (place.version && place.version == version_of(container)) {
            continue;
        }
        if (visit_items(container, differs, &cursor) || cursor.next != cursor.end) {
            return PyErr_Occurred() ? NULL : Py_NewRef(Py_False);
        }
    }
    Py_RETURN_TRUE;
}

static int add_class(PyObject *item, void *classes) {
    if (PyFloat_CheckExact(item) || PyLong_CheckExact(item) || PyUnicode_CheckExact(item)) {
        return 0;
    }
    if (!PyTuple_CheckExact(item) && !PyFrozenSet_CheckExact(item)) {
        return PySet_Add(classes, (PyObject *)Py_TYPE(item));
    }
    if (Py_EnterRecursiveCall(" in a tuple")) {
        return -1;
    }
    int status = Py_TYPE(item)->tp_traverse(item, add_class, classes);
    Py_LeaveRecursiveCall();
    return status;
}

static PyObject *contents_classes(Contents *self, PyObject *unused) {
    PyObject *classes = PySet_New(NULL);
    if (classes != NULL && visit_items(self->items, add_class, classes) != 0) {
        Py_CLEAR(classes);
    }
    return classes;
}

static int contents_traverse(Contents *self, visitproc visit, void *arg) {
    Py_VISIT(self->containers);
    Py_VISIT(self->items);
    return 0;
}

static void contents_dealloc(Contents *self) {
    PyObject_GC_UnTrack(self);
    Py_XDECREF(self->containers);
    Py_XDECREF(self->items);
    PyMem_Free(self->places);
    Py_TYPE(self)->tp_free(self);
}

static PyMethodDef methods[] = {
    {"hold", (PyCFunction)contents_hold, METH_NOARGS},
    {"classes", (PyCFunction)contents_classes, METH_NOARGS},
    {NULL},
};

static PyTypeObject ContentsType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tessel.values._contents.Contents",
    .tp_basicsize = sizeof(Contents),
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_HAVE_GC,
    .tp_new = contents_new,
    .tp_traverse = (traverseproc)contents_traverse,
    .tp_dealloc = (destructor)contents_dealloc,
    .tp_methods = methods,
};

static PyObject *count_references(PyObject *module, PyObject *objects) {
    if (!PyList_Check(objects)) {
        return PyErr_Format(PyExc_TypeError, "expected a list");
    }
    PyObject *counts = PyBytes_FromStringAndSize(NULL, Py_SIZE(objects) * sizeof(Py_ssize_t));
    for (Py_ssize_t at = 0; counts != NULL && at < Py_SIZE(objects); at++) {
        ((Py_ssize_t *)PyBytes_AS_STRING(counts))[at] = Py_REFCNT(PyList_GET_ITEM(objects, at));
    }
    return counts;
}

static PyObject *risen(PyObject *module, PyObject *args) {
    PyObject *objects, *counts;
    if (!PyArg_ParseTuple(args, "O!S", &PyList_Type, &objects, &counts)) {
        return NULL;
    }
    PyObject *found = PyList_New(0);
    Py_ssize_t count = Py_MIN(Py_SIZE(objects), Py_SIZE(counts) / (Py_ssize_t)sizeof(Py_ssize_t));
    for (Py_ssize_t at = 0; found != NULL && at < count; at++) {
        PyObject *item = PyList_GET_ITEM(objects, at);
        if (Py_REFCNT(item) > ((Py_ssize_t *)PyBytes_AS_STRING(counts))[at] && append(item, found)) {
            Py_CLEAR(found);
        }
    }
    return found;
}

static PyObject *classes_of(PyObject *module, PyObject *objects) {
    PyObject *items = PySequence_Fast(objects, "expected a sequence");
    PyObject *classes = items ? PySet_New(NULL) : NULL;
    PyTypeObject *last = NULL;
    for (Py_ssize_t at = 0; classes != NULL && at < PySequence_Fast_GET_SIZE(items); at++) {
        PyTypeObject *cls = Py_TYPE(PySequence_Fast_GET_ITEM(items, at));
        if (cls != last && PySet_Add(classes, (PyObject *)(last = cls)) < 0) {
            Py_CLEAR(classes);
        }
    }
    Py_XDECREF(items);
    return classes;
}

static PyMethodDef functions[] = {
    {"count_references", count_references, METH_O},
    {"risen", risen, METH_VARARGS},
    {"classes_of", classes_of, METH_O},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tessel.values._contents", NULL, -1, functions};

PyMODINIT_FUNC PyInit__contents(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module != NULL && PyModule_AddType(module, &ContentsType) < 0) {
        Py_CLEAR(module);
    }
    return module;
}
