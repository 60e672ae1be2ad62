/* What the gate knows of each class and callable, and its search for stand-ins. See `kinds`.
 *
 * Nothing here runs the user's code, not even a `__hash__`: facts are kept by address, and
 * containers are entered as the collector enters them.
 */
#include <Python.h>

enum {
    FUTURE = 1 << 0,
    TRAP = 1 << 1,
    TEXT = 1 << 2,
    CONTAINER = 1 << 3,
    OBJECT = 1 << 4,
    ITERATOR = 1 << 5,
    DEFINITION = 1 << 6,
    OTHER = 1 << 7,
    /* A class has one of those, and any of these. */
    KEEPS_FUTURES = 1 << 8,
    SEQUENCE = 1 << 9,
    JOINS = 1 << 10,
    /* Only for callables. */
    ALWAYS = 1 << 11,
    EXHAUSTS = 1 << 12,
    /* For both: it is an installed library's, and so may keep an array's address. */
    FOREIGN = 1 << 13,
    STORES = 1 << 14, /* A method that may put its arguments in its list or dict. */

    STAND_IN = FUTURE | TRAP,
    ENTERED = CONTAINER | OBJECT,
};

#define FACT_SLOTS 4096

typedef struct {
    struct {
        const void *key;
        int fact;
    } slots[FACT_SLOTS];
    int used;
} Facts;

static Facts of_classes, of_callables;
static int has_begun; /* Whether a stand-in or a pending path may exist. */

static inline size_t slot_of(const Facts *facts, const void *key) {
    size_t at = (uintptr_t)key * 0x9E3779B97F4A7C15u >> 52;
    while (facts->slots[at].key != key && facts->slots[at].key != NULL) {
        at = (at + 1) % FACT_SLOTS;
    }
    return at;
}

/* Return -1 if it is not known. */
static inline int recall(const Facts *facts, const void *key) {
    size_t at = slot_of(facts, key);
    return facts->slots[at].key ? facts->slots[at].fact : -1;
}

/* While an audit hook runs: where to note that it has asked the gate, and whether it is asking. */
static __thread int *listener_asks, listener_is_asking;

static PyObject *call_python(const char *module, const char *name, PyObject *const *args,
                             size_t count) {
    int was_asking = listener_is_asking;
    if (listener_asks != NULL) {
        *listener_asks = listener_is_asking = 1;
    }
    PyObject *loaded = PyDict_GetItemString(PyImport_GetModuleDict(), module);
    loaded = loaded ? Py_NewRef(loaded) : PyImport_ImportModule(module);
    PyObject *function = loaded ? PyObject_GetAttrString(loaded, name) : NULL;
    PyObject *result = function ? PyObject_Vectorcall(function, args, count, NULL) : NULL;
    Py_XDECREF(function);
    Py_XDECREF(loaded);
    listener_is_asking = was_asking;
    return result;
}

static int learn(Facts *facts, const void *key, const char *question, PyObject *subject) {
    if (!Py_IsInitialized()) { /* The interpreter is ending, and the job has ended. */
        return 0;
    }
    PyObject *answer = call_python("tessel.script.gating.kinds", question, &subject, 1);
    if (answer == NULL) {
        return -1;
    }
    int fact = PyLong_AsLong(answer);
    Py_DECREF(answer);
    if (++facts->used > FACT_SLOTS / 2) {
        memset(facts, 0, sizeof(Facts));
    }
    size_t at = slot_of(facts, key);
    facts->slots[at].key = key;
    facts->slots[at].fact = fact;
    return fact;
}

/* Numbers between these may be addresses in arrays that tasks are writing. */
static long long lowest_address, end_of_addresses;

static inline int is_address(PyObject *item) {
    int overflow, is_asked = end_of_addresses && PyLong_CheckExact(item);
    long long number = is_asked ? PyLong_AsLongLongAndOverflow(item, &overflow) : -1;
    return number >= lowest_address && number < end_of_addresses;
}

static inline int kind_of(PyObject *item) {
    PyTypeObject *cls = Py_TYPE(item);
    /* Asking Python gives other threads a turn, which `count += step` must not. */
    if (cls == &PyLong_Type || cls == &PyFloat_Type) {
        return cls == &PyLong_Type ? OTHER | JOINS : OTHER;
    }
    int kind = recall(&of_classes, cls);
    return kind >= 0 ? kind : learn(&of_classes, cls, "of_class", (PyObject *)cls);
}

typedef struct {
    int wanted, entered, depth;
    Py_ssize_t steps;
    PyObject *unknown; /* An object of a new class. Python must not run inside a traversal. */
} Search;

#define MAX_DEPTH 8
#define MANY_STEPS (1 << 24)

static int visit(PyObject *item, void *argument) {
    Search *search = argument;
    if (--search->steps < 0) {
        return 1;
    }
    if (PyFloat_CheckExact(item) || PyLong_CheckExact(item)) {
        return is_address(item);
    }
    int kind = recall(&of_classes, Py_TYPE(item));
    if (kind < 0) {
        search->unknown = Py_NewRef(item);
        return 1;
    }
    if (kind & search->wanted) {
        return 1;
    }
    if (!(kind & search->entered) || !PyObject_IS_GC(item)) {
        return 0;
    }
    /* The collector is not shown keys that are all text. */
    if (search->depth == MAX_DEPTH ||
        (search->wanted & TEXT && PyDict_Check(item) && PyDict_GET_SIZE(item))) {
        return 1;
    }
    search->depth++;
    int found = Py_TYPE(item)->tp_traverse(item, visit, search);
    search->depth--;
    return found;
}

/* Return 0 if it surely neither is nor holds anything of the wanted kinds, else 1, or -1. */
static inline int may_hold(PyObject *item, int wanted, int entered, Py_ssize_t steps) {
    int kind = !has_begun || PyFloat_CheckExact(item) ? OTHER : kind_of(item);
    if (kind < 0 || kind & wanted || !(kind & entered)) {
        return kind < 0 ? -1 : kind & wanted || is_address(item);
    }
    for (int attempt = 0; attempt < 16; attempt++) {
        Search search = {wanted, entered, 0, steps, NULL};
        int found = visit(item, &search);
        if (search.unknown == NULL) {
            return found;
        }
        kind = kind_of(search.unknown);
        Py_DECREF(search.unknown);
        if (kind < 0) {
            return -1;
        }
    }
    return 1;
}

static int push(PyObject *item, void *unvisited) {
    int kind = recall(&of_classes, Py_TYPE(item));
    int is_leaf = PyFloat_CheckExact(item) || PyLong_CheckExact(item) ||
                  (kind >= 0 && !(kind & (STAND_IN | ENTERED | TEXT)));
    return is_leaf ? 0 : PyList_Append(unvisited, item);
}

/* Return whether an item is met for the first time, or -1. One with a single holder must be. */
static int is_new(PyObject *item, PyObject *seen) {
    if (Py_REFCNT(item) <= 2) {
        return 1;
    }
    Py_ssize_t before = PySet_GET_SIZE(seen);
    PyObject *key = PyLong_FromVoidPtr(item);
    int status = key ? PySet_Add(seen, key) : -1;
    Py_XDECREF(key);
    return status < 0 ? -1 : PySet_GET_SIZE(seen) > before;
}

/* Do as `may_hold`, to any depth and through cycles. */
static int may_reach(PyObject *start, int wanted) {
    PyObject *seen = PySet_New(NULL), *unvisited = seen ? PyList_New(0) : NULL;
    int found = unvisited ? PyList_Append(unvisited, start) : -1;
    while (!found && PyList_GET_SIZE(unvisited)) {
        Py_ssize_t last = PyList_GET_SIZE(unvisited) - 1;
        PyObject *item = PyList_GET_ITEM(unvisited, last);
        Py_SET_SIZE(unvisited, last);
        int kind = kind_of(item);
        if (kind < 0 || kind & wanted || (wanted & TEXT && PyDict_Check(item))) {
            found = kind < 0 ? -1 : 1;
        } else if (kind & ENTERED && PyObject_IS_GC(item) && (found = is_new(item, seen)) > 0) {
            found = Py_TYPE(item)->tp_traverse(item, push, unvisited);
        }
        Py_DECREF(item);
    }
    Py_XDECREF(unvisited);
    Py_XDECREF(seen);
    return found;
}
