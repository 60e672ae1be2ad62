/* Hears of each instance of a watched class as it is made and freed, for `census` and `escapes`.
 *
 * The hooks run where Python code cannot: at the recursion limit, and while an exception is
 * pending. So they call nothing but the allocator, and keep plain addresses. An address is in
 * `fresh` from birth until `take_fresh`, then in `taken`, and leaves when its memory is freed. Those
 * of classes that are watched apart stay in `apart` instead. The GIL guards all three.
 */
#include <Python.h>

/* A hash set with linear probing. It is never more than half full, and NULL marks an empty slot. */
typedef struct {
    void **slots;
    size_t capacity, count;
} Set;

static Set fresh, taken, apart;

static size_t home_of(const Set *set, void *address) {
    return ((uintptr_t)address * 0x9E3779B97F4A7C15u >> 32) & (set->capacity - 1);
}

/* Return the slot that holds the address, or else the empty one where it belongs. */
static size_t slot_of(const Set *set, void *address) {
    size_t at = home_of(set, address);
    while (set->slots[at] != NULL && set->slots[at] != address) {
        at = (at + 1) & (set->capacity - 1);
    }
    return at;
}

static int set_has(const Set *set, void *address) {
    return set->count && set->slots[slot_of(set, address)] != NULL;
}

static int set_grow(Set *set) {
    size_t capacity = set->capacity ? 2 * set->capacity : 16;
    Set grown = {PyMem_Calloc(capacity, sizeof(void *)), capacity, set->count};
    if (grown.slots == NULL) {
        PyErr_NoMemory();
        return -1;
    }
    for (size_t at = 0; at < set->capacity; at++) {
        if (set->slots[at] != NULL) {
            grown.slots[slot_of(&grown, set->slots[at])] = set->slots[at];
        }
    }
    PyMem_Free(set->slots);
    *set = grown;
    return 0;
}

static int set_add(Set *set, void *address) {
    if (2 * set->count >= set->capacity && set_grow(set) < 0) {
        return -1;
    }
    void **slot = &set->slots[slot_of(set, address)];
    set->count += *slot == NULL;
    *slot = address;
    return 0;
}

static void set_discard(Set *set, void *address) {
    if (!set_has(set, address)) {
        return;
    }
    /* Move back each later entry that the hole would cut off from its home. */
    size_t mask = set->capacity - 1, hole = slot_of(set, address);
    for (size_t at = (hole + 1) & mask; set->slots[at] != NULL; at = (at + 1) & mask) {
        if (((at - home_of(set, set->slots[at])) & mask) >= ((at - hole) & mask)) {
            set->slots[hole] = set->slots[at];
            hole = at;
        }
    }
    set->slots[hole] = NULL;
    set->count--;
}

static freefunc usual_free(PyTypeObject *cls) {
    return PyType_IS_GC(cls) ? PyObject_GC_Del : PyObject_Free;
}

static void free_hook(void *instance) {
    set_discard(&fresh, instance);
    set_discard(&taken, instance);
    usual_free(Py_TYPE((PyObject *)instance))(instance);
}

static PyObject *allocate_hook(PyTypeObject *cls, Py_ssize_t items) {
    PyObject *instance = PyType_GenericAlloc(cls, items);
    /* A compiled subclass may inherit this hook without the other. */
    if (instance != NULL && cls->tp_free == free_hook && set_add(&fresh, instance) < 0) {
        Py_CLEAR(instance);
    }
    return instance;
}

static void free_apart(void *instance) {
    set_discard(&apart, instance);
    usual_free(Py_TYPE((PyObject *)instance))(instance);
}

static PyObject *allocate_apart(PyTypeObject *cls, Py_ssize_t items) {
    PyObject *instance = PyType_GenericAlloc(cls, items);
    if (instance != NULL && cls->tp_free == free_apart && set_add(&apart, instance) < 0) {
        Py_CLEAR(instance);
    }
    return instance;
}

static PyObject *watch_apart(PyObject *module, PyObject *args) {
    PyTypeObject *cls;
    PyObject *present;
    if (!PyArg_ParseTuple(args, "O!O!", &PyType_Type, &cls, &PyList_Type, &present)) {
        return NULL;
    }
    cls->tp_alloc = allocate_apart;
    cls->tp_free = free_apart;
    for (Py_ssize_t at = 0; at < PyList_GET_SIZE(present); at++) {
        PyObject *instance = PyList_GET_ITEM(present, at);
        if (Py_IS_TYPE(instance, cls) && set_add(&apart, instance) < 0) {
            return NULL;
        }
    }
    Py_RETURN_NONE;
}

static PyObject *living_apart(PyObject *module, PyObject *unused) {
    PyObject *found = PyList_New(0); /* As in `take_fresh`. */
    for (size_t at = 0; found != NULL && apart.count && at < apart.capacity; at++) {
        PyObject *instance = apart.slots[at];
        if (instance != NULL && Py_REFCNT(instance) > 0 && PyList_Append(found, instance) < 0) {
            Py_CLEAR(found);
        }
    }
    return found;
}

static PyObject *shares_its_keys(PyObject *module, PyObject *table) {
    return PyBool_FromLong(PyDict_CheckExact(table) && ((PyDictObject *)table)->ma_values);
}

static PyObject *lies_in_an_object(PyObject *module, PyObject *table) {
#if PY_VERSION_HEX >= 0x030D0000
    /* The values begin with a byte each for their capacity, their size and this. */
    uint8_t *values = PyDict_CheckExact(table) ? (void *)((PyDictObject *)table)->ma_values : NULL;
    return PyBool_FromLong(values != NULL && values[2]);
#else
    Py_RETURN_FALSE;
#endif
}

static PyObject *watch(PyObject *module, PyObject *args) {
    PyTypeObject *cls;
    if (!PyArg_ParseTuple(args, "O!", &PyType_Type, &cls)) {
        return NULL;
    }
    if ((cls->tp_alloc != PyType_GenericAlloc && cls->tp_alloc != allocate_hook) ||
        (cls->tp_free != usual_free(cls) && cls->tp_free != free_hook)) {
        Py_RETURN_FALSE;
    }
    cls->tp_alloc = allocate_hook;
    cls->tp_free = free_hook;
    Py_RETURN_TRUE;
}

static PyObject *adopt(PyObject *module, PyObject *instance) {
    return set_add(&fresh, instance) < 0 ? NULL : Py_NewRef(Py_None);
}

static PyObject *take_fresh(PyObject *module, PyObject *unused) {
    /* Making the list may run the collector. Nothing after it frees an object. */
    PyObject *found = PyList_New(0);
    for (size_t at = 0; found != NULL && at < fresh.capacity; at++) {
        PyObject *instance = fresh.slots[at];
        if (instance != NULL && Py_REFCNT(instance) > 0 &&
            (set_add(&taken, instance) < 0 || PyList_Append(found, instance) < 0)) {
            Py_CLEAR(found);
        }
    }
    if (found != NULL) {
        PyMem_Free(fresh.slots);
        fresh = (Set){0};
    }
    return found;
}

static PyObject *living(PyObject *module, PyObject *number) {
    PyObject *instance = PyLong_AsVoidPtr(number);
    if (PyErr_Occurred()) {
        return NULL;
    }
    return Py_NewRef(set_has(&taken, instance) && Py_REFCNT(instance) > 0 ? instance : Py_None);
}

static PyMethodDef functions[] = {
    {"watch", watch, METH_VARARGS},
    {"adopt", adopt, METH_O},
    {"take_fresh", take_fresh, METH_NOARGS},
    {"living", living, METH_O},
    {"watch_apart", watch_apart, METH_VARARGS},
    {"living_apart", living_apart, METH_NOARGS},
    {"shares_its_keys", shares_its_keys, METH_O},
    {"lies_in_an_object", lies_in_an_object, METH_O},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tessel.script._births", NULL, -1,
                                 functions};

PyMODINIT_FUNC PyInit__births(void) { return PyModule_Create(&definition); }
