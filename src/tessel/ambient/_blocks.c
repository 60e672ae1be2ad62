/* The blocks that the user's compiled libraries have allocated.
 *
 * `ambient.heap` points a library's own imports of malloc and its like at the functions here.
 * Blocks start as zeros, or bytes that were never set would look like state.
 */
#include <Python.h>
#include <malloc.h>
#include <pthread.h>
#include <semaphore.h>

typedef struct {
    uint64_t start, size, is_adopted;
} Block;

/* Open addressing. There are many tables so that a model's threads seldom wait for each other. */
typedef struct {
    pthread_mutex_t lock;
    Block *slots;
    size_t count, mask;
} __attribute__((aligned(64))) Table;

enum { TABLES = 64 };
static Table tables[TABLES];
static void *(*real_new)(size_t);
static size_t own_pages; /* Their size, while each new block is to have some to itself. */

static uint64_t hash_of(uint64_t start) { return (start * 0x9e3779b97f4a7c15) >> 24; }
static Table *table_of(uint64_t start) { return &tables[(hash_of(start) >> 34) % TABLES]; }

static Block *slot_of(Table *table, uint64_t start) {
    size_t at = hash_of(start) & table->mask;
    while (table->slots[at].start && table->slots[at].start != start) {
        at = (at + 1) & table->mask;
    }
    return &table->slots[at];
}

static void grow(Table *table) {
    Block *old = table->slots;
    size_t length = old ? table->mask + 1 : 0, wanted = length ? 2 * length : 16;
    if ((table->slots = calloc(wanted, sizeof(Block))) == NULL) {
        abort();
    }
    table->mask = wanted - 1;
    for (size_t at = 0; at < length; at++) {
        if (old[at].start) {
            *slot_of(table, old[at].start) = old[at];
        }
    }
    free(old);
}

static void enter(Block block) {
    Table *table = table_of(block.start);
    pthread_mutex_lock(&table->lock);
    if (2 * table->count >= table->mask) {
        grow(table);
    }
    Block *slot = slot_of(table, block.start);
    table->count += !slot->start;
    *slot = block;
    pthread_mutex_unlock(&table->lock);
}

static void *noted(void *start, size_t size) {
    if (start != NULL) {
        enter((Block){(uint64_t)start, size, 0});
    }
    return start;
}

static Block forget(void *start) {
    Table *table = table_of((uint64_t)start);
    pthread_mutex_lock(&table->lock);
    Block *slot = table->count && start ? slot_of(table, (uint64_t)start) : NULL, found = {0};
    if (slot != NULL && slot->start) {
        found = *slot;
        slot->start = 0;
        table->count--;
        /* Those behind it may belong in the gap. */
        size_t at = slot - table->slots;
        while (table->slots[at = (at + 1) & table->mask].start) {
            Block moved = table->slots[at];
            table->slots[at].start = 0;
            *slot_of(table, moved.start) = moved;
        }
    }
    pthread_mutex_unlock(&table->lock);
    return found;
}

static void *zeroed(void *start, size_t size) {
    return start ? noted(memset(start, 0, size), size) : NULL;
}

static void *own_calloc(size_t count, size_t size) {
    return noted(calloc(count, size), count * size);
}

static void *apart(size_t size) {
    return zeroed(memalign(own_pages, (size + own_pages - 1) & -own_pages), size);
}

static void *own_malloc(size_t size) { return own_pages ? apart(size) : own_calloc(1, size); }
static void *own_new(size_t size) { return zeroed(real_new(size), size); }
static void *own_memalign(size_t step, size_t size) { return zeroed(memalign(step, size), size); }

static int own_posix_memalign(void **start, size_t step, size_t size) {
    int error = posix_memalign(start, step, size);
    if (!error) {
        zeroed(*start, size);
    }
    return error;
}

static char *own_strdup(const char *text) { return noted(strdup(text), strlen(text) + 1); }

static void own_free(void *start) {
    forget(start);
    free(start);
}

static void *own_realloc(void *start, size_t size) {
    Block old = forget(start);
    size_t kept = old.start ? old.size : malloc_usable_size(start);
    char *moved = realloc(start, size);
    if (moved != NULL && size > kept) {
        memset(moved + kept, 0, size - kept);
    } else if (moved == NULL && size && old.start) {
        enter(old);
    }
    return noted(moved, size);
}

/* The places at which libraries' threads have waited for each other. */
enum { MOST_PLACES = 4096 };
static void *places[MOST_PLACES];

static void *meeting_at(void *place) {
    for (void **each = places, *found; each < places + MOST_PLACES; each++) {
        if ((found = *each ?: __sync_val_compare_and_swap(each, NULL, place)) == place || !found) {
            break;
        }
    }
    return place;
}

static int own_wait(void *place, void *lock) { return pthread_cond_wait(meeting_at(place), lock); }
static int own_signal(void *place) { return pthread_cond_signal(meeting_at(place)); }
static int own_broadcast(void *place) { return pthread_cond_broadcast(meeting_at(place)); }
static int own_post(void *place) { return sem_post(meeting_at(place)); }

static PyObject *meeting_places(PyObject *module, PyObject *unused) {
    size_t count = 0;
    while (count < MOST_PLACES && places[count]) {
        count++;
    }
    return PyBytes_FromStringAndSize((char *)places, count * sizeof *places);
}

static void lock_all(void) {
    for (int at = 0; at < TABLES; at++) {
        pthread_mutex_lock(&tables[at].lock);
    }
}

static void unlock_all(void) {
    for (int at = 0; at < TABLES; at++) {
        pthread_mutex_unlock(&tables[at].lock);
    }
}

static PyObject *listed(PyObject *module, PyObject *unused) {
    lock_all();
    size_t count = 0;
    for (int at = 0; at < TABLES; at++) {
        count += tables[at].count;
    }
    Block *all = malloc(count * sizeof(Block) + 1), *next = all;
    for (Table *table = tables; all && table < tables + TABLES; table++) {
        for (size_t at = 0; table->count && at <= table->mask; at++) {
            if (table->slots[at].start) {
                *next++ = table->slots[at];
            }
        }
    }
    unlock_all();
    PyObject *data =
        all ? PyBytes_FromStringAndSize((char *)all, count * sizeof(Block)) : PyErr_NoMemory();
    free(all);
    return data;
}

static PyObject *words_within(PyObject *module, PyObject *args) {
    Py_buffer data;
    unsigned long long low, high;
    if (!PyArg_ParseTuple(args, "y*KK", &data, &low, &high)) {
        return NULL;
    }
    PyObject *found = PyList_New(0);
    uint64_t word, last = 0;
    for (Py_ssize_t at = 0; found != NULL && at + 8 <= data.len; at += 8, last = word) {
        memcpy(&word, (char *)data.buf + at, 8);
        if (word >= low && word < high && word != last) {
            PyObject *number = PyLong_FromUnsignedLongLong(word);
            if (number == NULL || PyList_Append(found, number) < 0) {
                Py_CLEAR(found);
            }
            Py_XDECREF(number);
        }
    }
    PyBuffer_Release(&data);
    return found;
}

static PyObject *adopt(PyObject *module, PyObject *args) {
    unsigned long long start, size;
    if (!PyArg_ParseTuple(args, "KK", &start, &size)) {
        return NULL;
    }
    enter((Block){start, size, 1});
    Py_RETURN_NONE;
}

/* Some libraries ask for more than malloc's alignment, and a copy does not say which. */
static PyObject *allocate(PyObject *module, PyObject *number) {
    size_t size = PyLong_AsSize_t(number);
    void *start = PyErr_Occurred() ? NULL : own_pages ? apart(size) : own_memalign(64, size);
    return start ? PyLong_FromVoidPtr(start) : PyErr_NoMemory();
}

static PyObject *release(PyObject *module, PyObject *number) {
    void *start = PyLong_AsVoidPtr(number);
    own_free(start);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyObject *hook_for(PyObject *module, PyObject *args) {
    static const struct {
        const char *name;
        void *function;
    } hooks[] = {
        {"malloc", own_malloc},     {"calloc", own_calloc},
        {"realloc", own_realloc},   {"free", own_free},
        {"memalign", own_memalign}, {"aligned_alloc", own_memalign},
        {"strdup", own_strdup},     {"posix_memalign", own_posix_memalign},
        {"_Znwm", own_new},         {"_Znam", own_new},
        {"_ZdlPv", own_free},       {"_ZdaPv", own_free},
        {"_ZdlPvm", own_free},      {"_ZdaPvm", own_free},
        {"sem_post", own_post},     {"pthread_cond_wait", own_wait},
        {"pthread_cond_signal", own_signal},
        {"pthread_cond_broadcast", own_broadcast},
    };
    const char *name;
    if (!PyArg_ParseTuple(args, "s", &name)) {
        return NULL;
    }
    for (size_t at = 0; at < Py_ARRAY_LENGTH(hooks); at++) {
        if (strcmp(name, hooks[at].name) == 0) {
            return PyLong_FromVoidPtr(hooks[at].function);
        }
    }
    return PyLong_FromLong(0);
}

static PyObject *set_new(PyObject *module, PyObject *number) {
    real_new = PyLong_AsVoidPtr(number);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyObject *set_own_pages(PyObject *module, PyObject *number) {
    own_pages = PyLong_AsSize_t(number);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyMethodDef functions[] = {
    {"listed", listed, METH_NOARGS},
    {"words_within", words_within, METH_VARARGS},
    {"meeting_places", meeting_places, METH_NOARGS},
    {"adopt", adopt, METH_VARARGS},
    {"allocate", allocate, METH_O},
    {"release", release, METH_O},
    {"hook_for", hook_for, METH_VARARGS},
    {"set_new", set_new, METH_O},
    {"set_own_pages", set_own_pages, METH_O},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tessel.ambient._blocks", NULL, -1,
                                 functions};

PyMODINIT_FUNC PyInit__blocks(void) {
    for (int at = 0; at < TABLES; at++) {
        pthread_mutex_init(&tables[at].lock, NULL);
    }
    pthread_atfork(lock_all, unlock_all, unlock_all);
    return PyModule_Create(&definition);
}
