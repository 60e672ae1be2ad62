/* Hears of each instance of a watched class as it is made and freed, for `census` and `addresses`.
 *
 * The hooks run where Python code cannot: at the recursion limit, and while an exception is
 * pending. So they call no such code, and keep plain addresses. An address is in
 * `fresh` from birth until `take_fresh`, then in `taken`, and leaves when its memory is freed. Those
 * of classes that are watched apart stay in `apart` instead. An array is also in `exposed` while its
 * address may be kept somewhere, in `uncounted` from then until its references have been accounted for,
 * and in `numbered` once its address was given as a number. The GIL guards all.
 */
#include "_exposure.h"
#include "_internals.h"

/* A hash set with linear probing. It is never more than half full, and NULL marks an empty slot. */
typedef struct {
    void **slots;
    size_t capacity, count;
} Set;

static Set fresh, taken, apart, exposed, uncounted, numbered;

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

/* Exposure ----------------------------------------------------------------------------------- */

static PyTypeObject *array_class;
static PyObject *name_key, *gate_key;
static getbufferproc usual_buffer;
static __thread void *calling_frame;

enum { USER, LIBRARY, TESSEL, NUMPY };

static int is_in(const char *module, const char *package) {
    size_t length = strlen(package);
    return !strncmp(module, package, length) && (module[length] == '.' || !module[length]);
}

static int author_of(PyFrameObject *frame) {
    PyObject *names = PyFrame_GetGlobals(frame), *name = PyDict_GetItem(names, name_key);
    int is_plain = name && PyUnicode_CheckExact(name) && PyUnicode_IS_ASCII(name);
    const char *module = is_plain ? PyUnicode_DATA(name) : "";
    int is_gated = PyDict_GetItem(names, gate_key) != NULL;
    Py_DECREF(names);
    return is_in(module, "tessel")              ? TESSEL
           : is_in(module, "numpy")             ? NUMPY
           : is_gated && frame != calling_frame ? USER
                                                : LIBRARY;
}

/* Say whose code is running. NumPy's works for its caller. */
static int running_author(void) {
    int author = NUMPY, was_enabled = PyGC_Disable(); /* Frames are made as they are asked for. */
    PyFrameObject *frame = PyErr_Occurred() ? NULL : (PyFrameObject *)Py_XNewRef(PyEval_GetFrame());
    while (frame != NULL) {
        author = author_of(frame);
        Py_SETREF(frame, author == NUMPY ? PyFrame_GetBack(frame) : NULL);
    }
    if (was_enabled) {
        PyGC_Enable();
    }
    return author == NUMPY ? LIBRARY : author;
}

static int is_array(PyObject *item) { return array_class && PyObject_TypeCheck(item, array_class); }

/* Return the array, which may be trapped, that this one is a view of, or NULL. */
static PyObject *base_of(PyObject *array) {
    PyObject *base = ((Array *)array)->base;
    return base && (is_array(base) || set_has(&taken, base)) ? base : NULL;
}

static PyObject *outermost(PyObject *array) {
    while (base_of(array)) {
        array = base_of(array);
    }
    return array;
}

static void mark(Set *set, PyObject *array) {
    if (set_add(set, outermost(array)) < 0) {
        Py_FatalError("out of memory");
    }
}

static void mark_exposed(PyObject *array) {
    mark(&exposed, array);
    mark(&uncounted, array);
}

static int expose(PyObject *item) {
    if (!is_array(item)) {
        return 0;
    }
    mark_exposed(item);
    return 1;
}

static Py_ssize_t references(PyObject *item) {
    Py_ssize_t count = 0;
    for (item = is_array(item) ? item : NULL; item != NULL; item = base_of(item)) {
        count += Py_REFCNT(item);
    }
    return count;
}

static int is_uncounted(PyObject *array, int forget) {
    int is_so = set_has(&uncounted, outermost(array));
    if (forget) {
        set_discard(&uncounted, outermost(array));
    }
    return is_so;
}

/* A library that lets go of an array cannot count on its address any more. */
static void take_over(PyObject *item) {
    for (; item && Py_REFCNT(item) == 1 && is_array(item); item = base_of(item)) {
        if (((Array *)item)->flags & OWNS_DATA) {
            set_discard(&exposed, item);
            set_discard(&uncounted, item);
        }
    }
}

static void *enter(void) {
    void *outer = calling_frame;
    calling_frame = PyEval_GetFrame();
    return outer;
}

static void leave(void *outer, PyObject *result) {
    calling_frame = outer;
    take_over(result);
    int has_several = result && (PyTuple_Check(result) || PyList_Check(result));
    for (Py_ssize_t at = 0; has_several && Py_REFCNT(result) == 1 && at < Py_SIZE(result); at++) {
        take_over(PySequence_Fast_GET_ITEM(result, at));
    }
}

static void *caller(void) { return calling_frame; }

static Exposure exposure = {expose, references, is_uncounted, enter, leave, caller};

static int get_buffer(PyObject *array, Py_buffer *view, int flags) {
    if (running_author() != TESSEL) {
        mark_exposed(array);
    }
    return usual_buffer(array, view, flags);
}

static PyObject *get_address(PyObject *array, void *usual) {
    if (running_author() != TESSEL) {
        mark_exposed(array);
        mark(&numbered, array);
    }
    return get_as_usual(array, usual);
}

static FastMethod usual_dlpack;

static PyObject *get_dlpack(PyObject *array, PyObject *const *args, Py_ssize_t count, PyObject *names) {
    mark_exposed(array);
    return usual_dlpack(array, args, count, names);
}

static PyObject *get_iterator(PyObject *array, void *usual) {
    PyObject *iterator = get_as_usual(array, usual);
    if (iterator != NULL && set_add(&apart, iterator) < 0) {
        Py_CLEAR(iterator);
    }
    return iterator;
}

static PyObject *watch_arrays(PyObject *module, PyObject *cls) {
    array_class = (PyTypeObject *)cls;
    usual_buffer = array_class->tp_as_buffer->bf_getbuffer;
    int failed = intercept_attribute(cls, "flat", get_iterator, NULL) ||
                 intercept_attribute(cls, "ctypes", get_address, NULL) ||
                 intercept_attribute(cls, "__array_interface__", get_address, NULL) ||
                 intercept_attribute(cls, "__array_struct__", get_address, NULL) ||
                 !(usual_dlpack = intercept_method(array_class->tp_methods, "__dlpack__", get_dlpack));
    return failed ? NULL : Py_NewRef(Py_None);
}

static PyObject *is_exposed(PyObject *module, PyObject *array) {
    return PyBool_FromLong(set_has(&exposed, array));
}

static PyObject *is_numbered(PyObject *module, PyObject *array) {
    return PyBool_FromLong(set_has(&numbered, array));
}

static int expose_itself(PyObject *array) {
    return set_add(&exposed, array) < 0 ? -1 : set_add(&uncounted, array);
}

static PyObject *expose_again(PyObject *module, PyObject *array) {
    return expose_itself(array) < 0 ? NULL : Py_NewRef(Py_None);
}

static PyObject *take_uncounted(PyObject *module, PyObject *array) {
    return PyBool_FromLong(is_uncounted(array, 1));
}

static PyObject *take_exposed(PyObject *module, PyObject *unused) {
    PyObject *found = PyList_New(0); /* As in `take_fresh`. */
    for (size_t at = 0; found != NULL && at < exposed.capacity; at++) {
        PyObject *array = exposed.slots[at];
        /* One with an allocator of its own may be long gone, and so stays. */
        int is_living = array && (set_has(&fresh, array) || set_has(&taken, array));
        if (is_living && Py_REFCNT(array) > 0 && PyList_Append(found, array) < 0) {
            Py_CLEAR(found);
        }
    }
    for (Py_ssize_t at = 0; found != NULL && at < PyList_GET_SIZE(found); at++) {
        set_discard(&exposed, PyList_GET_ITEM(found, at));
    }
    return found;
}

/* Births ------------------------------------------------------------------------------------- */

static freefunc usual_free(PyTypeObject *cls) {
    return PyType_IS_GC(cls) ? PyObject_GC_Del : PyObject_Free;
}

static void free_hook(void *instance) {
    set_discard(&fresh, instance);
    set_discard(&taken, instance);
    set_discard(&exposed, instance);
    set_discard(&uncounted, instance);
    set_discard(&numbered, instance);
    usual_free(Py_TYPE((PyObject *)instance))(instance);
}

static PyObject *allocate_hook(PyTypeObject *cls, Py_ssize_t items) {
    PyObject *instance = PyType_GenericAlloc(cls, items);
    /* A compiled subclass may inherit this hook without the other. */
    if (instance != NULL && cls->tp_free == free_hook &&
        (set_add(&fresh, instance) < 0 ||
         (running_author() == LIBRARY && expose_itself(instance) < 0))) {
        Py_CLEAR(instance);
    }
    return instance;
}

/* The classes that are watched apart, each with a copy from before. Some take no notice of their
 * allocator, and `get_iterator` hears of those that take none of their `__new__` either. */
static struct {
    PyTypeObject *cls, usual;
} watched_apart[8];
static size_t count_apart;

static PyTypeObject *usual_class(PyTypeObject *cls) {
    size_t at = 0;
    while (!PyType_IsSubtype(cls, watched_apart[at].cls)) {
        at++;
    }
    return &watched_apart[at].usual;
}

static PyObject *add_apart(PyObject *instance) {
    if (instance != NULL && set_add(&apart, instance) < 0) {
        Py_CLEAR(instance);
    }
    return instance;
}

static void end_apart(PyObject *instance) {
    set_discard(&apart, instance);
    usual_class(Py_TYPE(instance))->tp_dealloc(instance);
}

static PyObject *allocate_apart(PyTypeObject *cls, Py_ssize_t items) {
    return add_apart(PyType_GenericAlloc(cls, items));
}

static PyObject *make_apart(PyTypeObject *cls, PyObject *args, PyObject *kwargs) {
    return add_apart(usual_class(cls)->tp_new(cls, args, kwargs));
}

static PyObject *watch_apart(PyObject *module, PyObject *args) {
    PyTypeObject *cls;
    PyObject *present;
    if (!PyArg_ParseTuple(args, "O!O!", &PyType_Type, &cls, &PyList_Type, &present)) {
        return NULL;
    }
    if (count_apart == Py_ARRAY_LENGTH(watched_apart)) {
        return PyErr_Format(PyExc_RuntimeError, "too many classes are watched");
    }
    if (cls->tp_base->tp_dealloc != end_apart) { /* A subclass ends by way of its base. */
        watched_apart[count_apart].cls = cls;
        watched_apart[count_apart++].usual = *cls;
        cls->tp_dealloc = end_apart;
    }
    if (cls->tp_new && !PyType_HasFeature(cls, Py_TPFLAGS_BASETYPE)) {
        cls->tp_new = make_apart;
    }
    cls->tp_alloc = allocate_apart;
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

static PyObject *watch(PyObject *module, PyObject *args) {
    PyTypeObject *cls;
    if (!PyArg_ParseTuple(args, "O!", &PyType_Type, &cls)) {
        return NULL;
    }
    if (cls->tp_as_buffer && cls->tp_as_buffer->bf_getbuffer == usual_buffer && usual_buffer) {
        cls->tp_as_buffer->bf_getbuffer = get_buffer;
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
    return set_add(&fresh, instance) < 0 ? NULL : expose_again(module, instance);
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
    {"watch_arrays", watch_arrays, METH_O},
    {"is_exposed", is_exposed, METH_O},
    {"is_numbered", is_numbered, METH_O},
    {"expose_again", expose_again, METH_O},
    {"take_uncounted", take_uncounted, METH_O},
    {"take_exposed", take_exposed, METH_NOARGS},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tessel.cpython._births", NULL, -1,
                                 functions};

PyMODINIT_FUNC PyInit__births(void) {
    name_key = PyUnicode_InternFromString("__name__");
    gate_key = PyUnicode_InternFromString("__tessel__");
    PyObject *capsule = PyCapsule_New(&exposure, EXPOSURE_CAPSULE, NULL);
    PyObject *module = name_key && gate_key && capsule ? PyModule_Create(&definition) : NULL;
    if (module != NULL && PyModule_AddObject(module, EXPOSURE_CAPSULE, capsule) < 0) {
        Py_CLEAR(module);
    }
    return module;
}
