/* What a library's container holds: as a hash, and as the words of memory that the hash depends on.
 *
 * Comparing a word with its old value is far cheaper than hashing. So an object is hashed again only
 * once one of its words has changed. A word may change for no reason, but no change may miss them all.
 */
#include <Python.h>

#include "../../_common.h"
#include "../../cpython/_internals.h"

/* COUNTED words count a dict's changes. OUTER words lie in the object itself. INNER words lie in
 * memory that it points to, so they are safe to read only while its outer words are unchanged.
 */
typedef enum { COUNTED, OUTER, INNER, LEVELS } Level;

/* Told of each run of words. */
typedef void (*Visitor)(void *context, Level level, const void *first, Py_ssize_t count);

enum { WORD = sizeof(uintptr_t), COUNTERS = 1 << 13 };

static uintptr_t dict_changes; /* The sum of all COUNTED words. */

#if PY_VERSION_HEX >= 0x030E0000
/* Dicts no longer have versions. A watcher counts their changes, in counters that a few share. */
static uintptr_t counters[COUNTERS];
static int watcher = -1;

static uintptr_t *counter_of(PyObject *table) {
    return counters + ((uintptr_t)table * 0x9E3779B97F4A7C15 >> 40) % COUNTERS;
}

static int count_change(PyDict_WatchEvent event, PyObject *table, PyObject *key, PyObject *value) {
    ++*counter_of(table), dict_changes++;
    return 0;
}

static int prepare_contents(void) { return watcher = PyDict_AddWatcher(count_change); }

static void visit_version(PyObject *table, Visitor visit, void *context) {
    PyDict_Watch(watcher, table);
    visit(context, COUNTED, counter_of(table), 1);
}
#else
static int prepare_contents(void) { return 0; }

static void visit_version(PyObject *table, Visitor visit, void *context) {
    visit(context, OUTER, &((PyDictObject *)table)->ma_version_tag, 1);
}
#endif

/* From 3.13 on, an instance's attributes may be stored without going through its dict. They follow
 * one word of sizes. While that stays the same, any change alters a slot that was full.
 */
static void visit_attributes(PyDictObject *table, Visitor visit, void *context) {
#if PY_VERSION_HEX >= 0x030D0000
    if (table->ma_values != NULL) {
        const uintptr_t *words = (const uintptr_t *)table->ma_values;
        visit(context, OUTER, &table->ma_values, 1);
        visit(context, INNER, words, 1);
        for (int at = 1, capacity = *(const uint8_t *)words; at <= capacity; at++) {
            visit(context, INNER, words + at, words[at] != 0);
        }
    }
#endif
}

/* A trapped array has another class, and is not read. */
static int is_array(PyObject *item) {
    PyTypeObject *cls = Py_TYPE(item);
    return !PyType_HasFeature(cls, Py_TPFLAGS_HEAPTYPE) && !strcmp(cls->tp_name, "numpy.ndarray");
}

/* Find the bytes from an array's lowest cell to its highest. To ask for its buffer would count a
 * reference, and that write would thaw it.
 */
static void find_span(Array *array, const char **low, const char **high) {
    *low = array->data, *high = *low + ((Dtype *)array->dtype)->item_bytes;
    for (int axis = 0; axis < array->dimensions; axis++) {
        if (array->shape[axis] == 0) {
            *low = *high = array->data;
            return;
        }
        *(array->strides[axis] < 0 ? low : high) += array->strides[axis] * (array->shape[axis] - 1);
    }
}

static int visit_array(Array *array, Visitor visit, void *context) {
    const char *low, *high;
    find_span(array, &low, &high);
    void *first = &array->ob_base.ob_type, *end = &array->flags;
    visit(context, OUTER, first, ((char *)end - (char *)first) / WORD);
    visit(context, INNER, array->shape, array->dimensions);
    visit(context, INNER, array->strides, array->dimensions);
    if (low < high) { /* A word that has one of its bytes lies on the same page as that byte. */
        low -= (uintptr_t)low % WORD;
        visit(context, INNER, low, (high - low + WORD - 1) / WORD);
    }
    return 1;
}

/* Say whether its class adds only slots to `object`, so that all that it holds lies in itself. */
static int has_only_slots(PyTypeObject *cls) {
    PyTypeObject *base = cls;
    while (PyType_HasFeature(base, Py_TPFLAGS_HEAPTYPE) && base->tp_traverse == cls->tp_traverse) {
        if (base->tp_dictoffset || ((PyHeapTypeObject *)base)->ht_slots == NULL) {
            return 0;
        }
        base = base->tp_base;
    }
    return base == &PyBaseObject_Type;
}

/* Visit the words that `hash_of` depends on. Return 0, with none visited, if they are not known. */
static int visit_words(PyObject *item, Visitor visit, void *context) {
    if (PyDict_Check(item)) {
        visit_version(item, visit, context);
        visit_attributes((PyDictObject *)item, visit, context);
    } else if (PyList_CheckExact(item)) {
        PyListObject *list = (PyListObject *)item;
        visit(context, OUTER, &list->ob_base.ob_size, 1);
        visit(context, OUTER, &list->ob_item, Py_SIZE(item) > 0);
        visit(context, INNER, list->ob_item, Py_SIZE(item));
    } else if (PyCell_Check(item)) {
        visit(context, OUTER, &((PyCellObject *)item)->ob_ref, 1);
    } else if (PySet_CheckExact(item)) { /* At the same size, any change alters a full slot. */
        PySetObject *set = (PySetObject *)item;
        visit(context, OUTER, &set->used, 1);
        visit(context, OUTER, &set->mask, 1);
        visit(context, OUTER, &set->table, 1);
        for (Py_ssize_t at = 0; at <= set->mask; at++) {
            visit(context, INNER, &set->table[at].key, set->table[at].key != NULL);
        }
    } else if (is_array(item)) {
        return visit_array((Array *)item, visit, context);
    } else if (has_only_slots(Py_TYPE(item))) {
        visit(context, OUTER, &item->ob_type, Py_TYPE(item)->tp_basicsize / WORD - 1);
    } else {
        return item == Py_None;
    }
    return 1;
}

static int mix_in(PyObject *item, void *context) {
    uint64_t *hash = context;
    *hash = (*hash ^ (uintptr_t)item) * 0x9E3779B97F4A7C15;
    *hash ^= *hash >> 29;
    return 0;
}

/* An array's hash takes in the bytes between its cells too. */
static void mix_in_cells(Array *array, uint64_t *hash) {
    const char *low, *high;
    for (find_span(array, &low, &high); low < high; low += WORD) {
        uintptr_t word = 0;
        memcpy(&word, low, Py_MIN(WORD, high - low));
        mix_in((PyObject *)word, hash);
    }
    for (int axis = 0; axis < array->dimensions; axis++) {
        mix_in((PyObject *)array->strides[axis], hash);
    }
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
    } else if (PyObject_IS_GC(item)) {
        Py_TYPE(item)->tp_traverse(item, mix_in, &hash);
    } else if (is_array(item)) {
        mix_in_cells((Array *)item, &hash);
    }
    return hash;
}
