/* The loops of `surveys`, which go over a million objects or words. They run no Python code. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <dlfcn.h>
#include <link.h>
#include <unistd.h>

typedef uintptr_t Word;

/* Growing arrays and sets of words ----------------------------------------------------------- */

typedef struct {
    Word *items;
    size_t count, room;
} Words;

static int push(Words *words, Word word) {
    if (words->count == words->room) {
        Word *items = PyMem_RawRealloc(words->items, (2 * words->room + 1024) * sizeof(Word));
        if (items == NULL) {
            PyErr_NoMemory();
            return -1;
        }
        words->items = items;
        words->room = 2 * words->room + 1024;
    }
    words->items[words->count++] = word;
    return 0;
}

static Word mix(Word hash, Word word) {
    hash = (hash ^ word) * 0x9E3779B97F4A7C15;
    return hash ^ hash >> 29;
}

/* Return where a word is in a set that has room, or else where it belongs. */
static Word *slot_of(const Words *set, Word word) {
    size_t at = mix(0, word) & (set->room - 1);
    while (set->items[at] && set->items[at] != word) {
        at = (at + 1) & (set->room - 1);
    }
    return &set->items[at];
}

/* Return 1 if the word, which is not 0, was not yet in the set. */
static int add(Words *set, Word word) {
    if (2 * set->count >= set->room) {
        Words larger = {NULL, 0, set->room ? 4 * set->room : 1024};
        if ((larger.items = PyMem_RawCalloc(larger.room, sizeof(Word))) == NULL) {
            PyErr_NoMemory();
            return -1;
        }
        for (size_t at = 0; at < set->room; at++) {
            if (set->items[at]) {
                add(&larger, set->items[at]);
            }
        }
        PyMem_RawFree(set->items);
        *set = larger;
    }
    Word *slot = slot_of(set, word);
    int is_new = !*slot;
    *slot = word;
    set->count += is_new;
    return is_new;
}

static PyObject *as_bytes(Words *words) {
    return PyBytes_FromStringAndSize((char *)words->items, words->count * sizeof(Word));
}

/* Python's objects --------------------------------------------------------------------------- */

static int is_atom(PyObject *item) {
    return PyUnicode_CheckExact(item) || PyLong_CheckExact(item) || PyFloat_CheckExact(item) ||
           PyBytes_CheckExact(item) || PyBool_Check(item) || item == Py_None;
}

static int traverse(PyObject *item, visitproc visit, void *context) {
    traverseproc each = Py_TYPE(item)->tp_traverse;
    return each && PyObject_IS_GC(item) ? each(item, visit, context) : 0;
}

typedef struct {
    Words seen, found, parents, closed_classes;
    size_t parent;
} Walk;

static int meet(PyObject *item, void *context) {
    Walk *walk = context;
    if (is_atom(item) || PyCode_Check(item) || PyFrame_Check(item) || PyWeakref_Check(item) ||
        (walk->closed_classes.count && *slot_of(&walk->closed_classes, (Word)Py_TYPE(item)))) {
        return 0;
    }
    int is_new = add(&walk->seen, (Word)item);
    return is_new <= 0 ? is_new : push(&walk->found, (Word)item) | push(&walk->parents, walk->parent);
}

static PyObject *reach(PyObject *module, PyObject *args) {
    PyObject *roots, *fences, *closed, *objects = NULL, *result = NULL;
    if (!PyArg_ParseTuple(args, "O!O!O!", &PyList_Type, &roots, &PyList_Type, &fences, &PyList_Type,
                          &closed)) {
        return NULL;
    }
    Walk walk = {.parent = -1};
    int failed = 0, collects = PyGC_Disable(); /* Nothing holds what is found until the end. */
    for (Py_ssize_t at = 0; !failed && at < PyList_GET_SIZE(closed); at++) {
        failed = add(&walk.closed_classes, (Word)PyList_GET_ITEM(closed, at)) < 0;
    }
    for (Py_ssize_t at = 0; !failed && at < PyList_GET_SIZE(roots); at++) {
        failed = meet(PyList_GET_ITEM(roots, at), &walk);
    }
    for (Py_ssize_t at = 0; !failed && at < PyList_GET_SIZE(fences); at++) {
        failed = add(&walk.seen, (Word)PyList_GET_ITEM(fences, at)) < 0;
    }
    for (walk.parent = 0; !failed && walk.parent < walk.found.count; walk.parent++) {
        failed = traverse((PyObject *)walk.found.items[walk.parent], meet, &walk);
    }
    if (!failed && (objects = PyList_New(walk.found.count)) != NULL) {
        for (size_t at = 0; at < walk.found.count; at++) {
            PyList_SET_ITEM(objects, at, Py_NewRef((PyObject *)walk.found.items[at]));
        }
        result = Py_BuildValue("NN", objects, as_bytes(&walk.parents));
    }
    if (collects) {
        PyGC_Enable();
    }
    PyMem_RawFree(walk.closed_classes.items);
    PyMem_RawFree(walk.seen.items);
    PyMem_RawFree(walk.found.items);
    PyMem_RawFree(walk.parents.items);
    return result;
}

/* An atom counts by its value, so that setting a thing to what it is changes nothing. */
static int mix_in(PyObject *item, void *context) {
    Word *hash = context, word = (Word)item;
    if (PyWeakref_Check(item)) {
        return 0;
    }
    if (PyFloat_CheckExact(item)) {
        memcpy(&word, &((PyFloatObject *)item)->ob_fval, sizeof(word));
    } else if (PyLong_CheckExact(item) && PyObject_Hash(item) != -2) { /* So is that of -1. */
        word = PyObject_Hash(item);
    } else if (PyUnicode_CheckExact(item) || PyBytes_CheckExact(item)) {
        word = PyObject_Hash(item);
    }
    *hash = mix(mix(*hash, word), (Word)Py_TYPE(item));
    return 0;
}

static PyObject *marks(PyObject *module, PyObject *objects) {
    PyObject *all = PyBytes_FromStringAndSize(NULL, PyList_GET_SIZE(objects) * sizeof(Word));
    for (Py_ssize_t at = 0; all && at < PyList_GET_SIZE(objects); at++) {
        Word hash = 0;
        traverse(PyList_GET_ITEM(objects, at), mix_in, &hash);
        ((Word *)PyBytes_AS_STRING(all))[at] = hash;
    }
    return all;
}

/* Memory. A span is two words: an address, and a number of words. ------------------------------ */

static PyObject *insides(PyObject *module, PyObject *args) {
    PyObject *objects;
    PyTypeObject *twister;
    if (!PyArg_ParseTuple(args, "O!O!", &PyList_Type, &objects, &PyType_Type, &twister)) {
        return NULL;
    }
    Words spans = {0};
    Dl_info python, info;
    dladdr((void *)PyType_Type.tp_dealloc, &python);
    struct {
        PyTypeObject *cls;
        Py_ssize_t size;
    } known[4096] = {0}, *entry;
    int failed = 0;
    for (Py_ssize_t at = 0; !failed && at < PyList_GET_SIZE(objects); at++) {
        PyObject *item = PyList_GET_ITEM(objects, at);
        PyTypeObject *cls = Py_TYPE(item);
        if ((entry = &known[mix(0, (Word)cls) % 4096])->cls != cls) {
            entry->cls = cls;
            while (cls && cls != twister && dladdr((void *)cls->tp_dealloc, &info) &&
                   info.dli_fbase == python.dli_fbase) {
                cls = cls->tp_base;
            }
            int is_data = cls && !PyType_Check(item) && (!cls->tp_call || !cls->tp_descr_get);
            entry->size = is_data ? (cls->tp_basicsize - sizeof(PyObject)) / sizeof(Word) : 0;
        }
        if (entry->size) {
            failed = push(&spans, (Word)(item + 1)) | push(&spans, entry->size);
        }
    }
    PyObject *result = failed ? NULL : as_bytes(&spans);
    PyMem_RawFree(spans.items);
    return result;
}

static int push_bytes(Words *spans, Word start, Word end) {
    start &= ~(sizeof(Word) - 1);
    return push(spans, start) | push(spans, (end - start + sizeof(Word) - 1) / sizeof(Word));
}

static int add_library(struct dl_phdr_info *library, size_t unused, void *all) {
    const ElfW(Phdr) *part, *first = library->dlpi_phdr, *last = first + library->dlpi_phnum;
    Word fixed = 0, own = (Word)library->dlpi_tls_data;
    for (part = first; part < last; part++) {
        if (part->p_type == PT_GNU_RELRO) {
            fixed = library->dlpi_addr + part->p_vaddr + part->p_memsz;
        }
    }
    Words spans = {0};
    int failed = 0;
    for (part = first; !failed && part < last; part++) {
        Word start = library->dlpi_addr + part->p_vaddr, end = start + part->p_memsz;
        if (part->p_type == PT_LOAD && part->p_flags & PF_W && end > fixed) {
            failed = push_bytes(&spans, start > fixed ? start : fixed, end);
        } else if (part->p_type == PT_TLS && own) {
            failed = push_bytes(&spans, own, own + part->p_memsz);
        }
    }
    PyObject *entry = failed ? NULL : Py_BuildValue("yN", library->dlpi_name, as_bytes(&spans));
    failed = entry == NULL || PyList_Append(all, entry) < 0;
    Py_XDECREF(entry);
    PyMem_RawFree(spans.items);
    return failed;
}

static PyObject *libraries(PyObject *module, PyObject *unused) {
    PyObject *all = PyList_New(0);
    int collects = PyGC_Disable(); /* A finalizer must not run under the loader's lock. */
    if (all != NULL && dl_iterate_phdr(add_library, all)) {
        Py_CLEAR(all);
    }
    if (collects) {
        PyGC_Enable();
    }
    return all;
}

static Word lowest, highest; /* Of glibc's main heap, which may have shrunk since. */

/* Return the words in the live block of that heap that starts here, or 0. */
static size_t block_words(Word address, Word low, Word high, Word freed) {
    if (address % 16 || address < low + 16 || address >= high - 32) {
        return 0;
    }
    Word header = ((Word *)address)[-1], size = header & ~(Word)15;
    if (header & 14 || size < 32 || size > high - address) {
        return 0;
    }
    Word following = *(Word *)(address + size - 8), count = ((Word *)address)[0];
    if (!(following & 1) || following & 14 || following < 32 || following > high - low ||
        ((Word *)address)[1] == freed) {
        return 0;
    }
    Word cls = ((Word *)address)[1];
    int is_object = count && count < 1 << 24 && cls == (Word)&PyType_Type;
    /* Python's table of its arenas, which any allocation changes. The first has 63 or 64 pools. */
    Word pools = size > 48 ? ((Word *)address)[2] >> 32 : 0;
    int is_arenas = count && count % 4096 == 0 && (pools == 63 || pools == 64);
    return is_object || is_arenas ? 0 : size / sizeof(Word) - 2;
}

/* glibc writes this into each block that it keeps for quick reuse, and which looks live. */
static Word freed_mark(void) {
    Word *volatile block = malloc(1000);
    free(block);
    return block ? block[1] : 0;
}

/* Return a bit for each 16 bytes of the heap: whether a block may start there. An old header can lie
 * in unused parts of a newer block, so only a walk from the first tells. Past a gap, any may. */
static unsigned char *block_starts(Word low, Word high) {
    size_t size = (high - low) / 128 + 2;
    unsigned char *bits = PyMem_RawCalloc(size, 1);
    Word at = (low + 15) / 16 * 16 + 16, step = 32;
    for (; bits && at < high && at < (Word)sbrk(0) && step >= 32; at += step) {
        bits[(at - low) / 128] |= 1 << (at - low) / 16 % 8;
        step = ((Word *)at)[-1] & ~(Word)15;
        step = step > high - at + 16 ? 0 : step;
    }
    if (bits && at < high) {
        memset(bits + (at - low) / 128, 255, size - (at - low) / 128);
    }
    return bits;
}

static const Word *next_between(const Word *at, const Word *last, Word low, Word high) {
    while (at < last && *at - low >= high - low) {
        at++;
    }
    return at;
}

static PyObject *follow(PyObject *module, PyObject *args) {
    Py_buffer given;
    Py_ssize_t low, depth, largest;
    if (!PyArg_ParseTuple(args, "y*nnn", &given, &low, &depth, &largest)) {
        return NULL;
    }
    Words spans = {0}, seen = {0};
    Word freed = freed_mark();
    lowest = low;
    Word high = Py_MAX(lowest, (Word)sbrk(0));
    highest = Py_MAX(highest, high);
    unsigned char *starts = block_starts(low, high);
    int failed = starts == NULL && PyErr_NoMemory() == NULL;
    for (size_t at = 0; !failed && at < given.len / sizeof(Word); at++) {
        failed = push(&spans, ((Word *)given.buf)[at]);
    }
    for (size_t next = 0; !failed && next < spans.count && depth--;) {
        for (size_t end = spans.count; !failed && next < end; next += 2) {
            const Word *at = (Word *)spans.items[next], *last = at + spans.items[next + 1];
            for (; !failed && (at = next_between(at, last, low, high)) < last; at++) {
                Word word = *(volatile Word *)at; /* Another thread may have changed it. */
                int may_start = word >= lowest && word < high &&
                                starts[(word - low) / 128] >> (word - low) / 16 % 8 & 1;
                size_t size = !may_start ? 0 : block_words(word, low, (Word)sbrk(0), freed);
                int is_new = size && size <= (size_t)largest ? add(&seen, word) : 0;
                failed = is_new > 0 ? push(&spans, word) | push(&spans, size) : is_new;
            }
        }
    }
    PyObject *result = failed ? NULL : as_bytes(&spans);
    PyMem_RawFree(spans.items);
    PyMem_RawFree(seen.items);
    PyMem_RawFree(starts);
    PyBuffer_Release(&given);
    return result;
}

static PyObject *has_gone(PyObject *module, PyObject *args) {
    Py_ssize_t address, words;
    if (!PyArg_ParseTuple(args, "nn", &address, &words)) {
        return NULL;
    }
    return PyBool_FromLong(block_words(address, lowest, (Word)sbrk(0), freed_mark()) != (size_t)words);
}

static PyObject *copy(PyObject *module, PyObject *args) {
    Py_buffer given;
    Py_ssize_t size = 0;
    if (!PyArg_ParseTuple(args, "y*", &given)) {
        return NULL;
    }
    Word *first = given.buf, *end = first + given.len / sizeof(Word);
    for (Word *span = first; span < end; span += 2) {
        size += span[1] * sizeof(Word);
    }
    PyObject *all = PyBytes_FromStringAndSize(NULL, size);
    char *next = all ? PyBytes_AS_STRING(all) : NULL;
    for (Word *span = first; all && span < end; next += size, span += 2) {
        size = span[1] * sizeof(Word);
        int is_gone = span[0] >= lowest && span[0] < highest && span[0] + size > (Word)sbrk(0);
        is_gone ? memset(next, 0, size) : memcpy(next, (void *)span[0], size);
    }
    PyBuffer_Release(&given);
    return all;
}

static PyObject *differences(PyObject *module, PyObject *args) {
    const Word *one, *other;
    Py_ssize_t size, other_size;
    if (!PyArg_ParseTuple(args, "y#y#", &one, &size, &other, &other_size)) {
        return NULL;
    }
    Words found = {0};
    int failed = 0;
    for (size_t at = 0; !failed && at < Py_MIN(size, other_size) / sizeof(Word); at++) {
        failed = one[at] != other[at] && push(&found, at);
    }
    PyObject *result = failed ? NULL : as_bytes(&found);
    PyMem_RawFree(found.items);
    return result;
}

static PyMethodDef functions[] = {
    {"reach", reach, METH_VARARGS},
    {"marks", marks, METH_O},
    {"insides", insides, METH_VARARGS},
    {"libraries", libraries, METH_NOARGS},
    {"follow", follow, METH_VARARGS},
    {"has_gone", has_gone, METH_VARARGS},
    {"copy", copy, METH_VARARGS},
    {"differences", differences, METH_VARARGS},
    {NULL},
};

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "tessel.ambient.installed._survey", NULL, -1, functions,
};

PyMODINIT_FUNC PyInit__survey(void) { return PyModule_Create(&definition); }
