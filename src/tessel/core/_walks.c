/* The loops over the graph's columns that every call pays for. `_walks.pyi` says what each does.
 *
 * They decide nothing that is rare, such as what a failure means: they return it to the caller.
 * A row that is out of bounds reads as 0, which ends any chain of edges.
 */
#include "_columns.h"

enum { WAITING, READY, SENT, RAN, DONE, FAILED }; /* As in `tables`. */
enum { FAR = 1 << 30 };                           /* As in `protocol.ahead`. */

/* Each with its table's position among the arguments of `Walks`, its name there, and its format. */
#define COLUMNS(X)                                                                                \
    X(kind, 0, kind, 'i') X(site, 0, site, 'i') X(ticket, 0, ticket, 'i')                         \
    X(arguments, 0, arguments, 'q') X(edges, 0, edges, 'i') X(state, 0, state, 'B')               \
    X(waiting, 0, waiting, 'i') X(cause, 0, cause, 'i') X(successor, 0, successor, 'i')           \
    X(depth, 0, depth, 'i') X(strand, 0, strand, 'i') X(reach, 0, reach, 'i')                     \
    X(producer, 1, producer, 'i') X(references, 1, references, 'i')                               \
    X(last_edge, 1, last_edge, 'i') X(extent, 1, extent, 'i') X(start, 1, start, 'i')             \
    X(size, 1, size, 'q') X(checksum, 1, checksum, 'Q')                                           \
    X(input, 2, version, 'i') X(reader, 2, task, 'i') X(previous, 2, previous, 'i')               \
    X(data, 3, data, 'B') X(extent_references, 4, references, 'i')

typedef struct {
    PyObject_HEAD
#define DECLARE(own, table, name, code) Column *own;
    COLUMNS(DECLARE)
} Walks;

static PyObject *column_type;

#define INT(column, row) (*(int32_t *)cell(self->column, row, 4))
#define LONG(column, row) (*(int64_t *)cell(self->column, row, 8))
#define STATE(task) (*(uint8_t *)cell(self->state, task, 1))
#define EACH_EDGE(edge, task) \
    for (int32_t edge = INT(edges, task), last = INT(edges, task + 1); edge < last; edge++)
#define EACH_VERSION(version, task) \
    for (int32_t version = INT(ticket, task), end = INT(ticket, task + 1); version < end; version++)
#define EACH_READ(edge, version) \
    for (int32_t edge = INT(last_edge, version); edge; edge = INT(previous, edge))

/* Add a number to a list or a set. */
static void add(PyObject *to, long number) {
    PyObject *item = to ? PyLong_FromLong(number) : NULL;
    if (item != NULL) {
        PyList_Check(to) ? PyList_Append(to, item) : PySet_Add(to, item);
        Py_DECREF(item);
    }
}

static int has(PyObject *container, long number) {
    PyObject *item = PyLong_FromLong(number);
    int found = item && PySequence_Contains(container, item) > 0;
    Py_XDECREF(item);
    return found;
}

static PyObject *write_calls(Walks *self, PyObject *args) {
    PyObject *calls;
    int task;
    if (!PyArg_ParseTuple(args, "iO!", &task, &PyList_Type, &calls)) {
        return NULL;
    }
    EACH_ITEM(at, calls) {
        PyObject *call = PyList_GET_ITEM(calls, at);
        char *data;
        Py_ssize_t size;
        if (!is_row(call, 5) || !is_list(PyTuple_GET_ITEM(call, 3)) ||
            PyBytes_AsStringAndSize(PyTuple_GET_ITEM(call, 2), &data, &size) < 0) {
            return NULL;
        }
        PyObject *inputs = PyTuple_GET_ITEM(call, 3);
        int64_t start = LONG(arguments, task), edge = INT(edges, task);
        int64_t next = (int64_t)INT(ticket, task) + 1 + number_of(PyTuple_GET_ITEM(call, 4));
        if (next > INT32_MAX || edge + PyList_GET_SIZE(inputs) > INT32_MAX) {
            return PyErr_Format(PyExc_OverflowError, "too many versions or inputs");
        }
        if (start < 0 || start + size > self->data->count) {
            return PyErr_Format(PyExc_IndexError, "row out of bounds");
        }
        memcpy((char *)self->data->cells + start, data, size);
        EACH_ITEM(place, inputs) {
            INT(input, edge++) = ITEM(inputs, place);
        }
        INT(kind, task) = number_of(PyTuple_GET_ITEM(call, 0));
        INT(site, task) = number_of(PyTuple_GET_ITEM(call, 1));
        task++;
        INT(ticket, task) = next;
        LONG(arguments, task) = start + size;
        INT(edges, task) = edge;
    }
    return checked(Py_NewRef(Py_None));
}

static PyObject *own_versions(Walks *self, PyObject *args) {
    int task, stop;
    if (!PyArg_ParseTuple(args, "ii", &task, &stop)) {
        return NULL;
    }
    for (; task < stop; task++) {
        EACH_VERSION(version, task) {
            INT(producer, version) = task;
            INT(references, version) = 1;
        }
    }
    return checked(Py_NewRef(Py_None));
}

static void link_edges(Walks *self, int32_t task) {
    EACH_EDGE(edge, task) {
        int32_t version = INT(input, edge);
        if (version > 0) {
            INT(reader, edge) = task;
            INT(previous, edge) = INT(last_edge, version);
            INT(last_edge, version) = edge;
        }
    }
}

static PyObject *add_readers(Walks *self, PyObject *args) {
    int task, stop;
    if (!PyArg_ParseTuple(args, "ii", &task, &stop)) {
        return NULL;
    }
    for (; task < stop; task++) {
        link_edges(self, task);
    }
    return checked(Py_NewRef(Py_None));
}

static void extend_strand(Walks *self, int32_t parent, int32_t task, PyObject *chained) {
    int32_t sibling = INT(successor, parent), kind = INT(kind, task);
    if (sibling && INT(kind, sibling) == kind) {
        return; /* A fan-out: the task starts a strand of its own. */
    }
    if (!sibling || INT(kind, parent) == kind) {
        INT(successor, parent) = task;
    }
    int32_t strand = INT(strand, task) = INT(strand, parent) ? INT(strand, parent) : parent;
    int32_t depth = INT(depth, task) = INT(depth, parent) + 1;
    if (depth > INT(reach, strand)) {
        INT(reach, strand) = depth;
    }
    if (STATE(parent) == READY) {
        add(chained, parent);
    }
}

static PyObject *await_inputs(Walks *self, PyObject *args) {
    int task, stop, any_failed, ready = 0;
    PyObject *blobs, *gone, *chained;
    if (!PyArg_ParseTuple(args, "iipO!O!O!", &task, &stop, &any_failed, &PyList_Type, &blobs,
                          &PyList_Type, &gone, &PyList_Type, &chained)) {
        return NULL;
    }
    for (; task < stop; task++) {
        int32_t missing = 0, parent = 0, cause = 0;
        link_edges(self, task);
        EACH_EDGE(edge, task) {
            int32_t version = INT(input, edge);
            if (version < 0) {
                add(blobs, version);
                continue;
            }
            INT(references, version)++;
            int32_t producer = INT(producer, version), state = STATE(producer);
            int is_missing = state != FAILED && !INT(extent, version);
            int32_t its = state == FAILED || (is_missing && any_failed) ? INT(cause, producer) : 0;
            if (its && (!cause || its < cause)) {
                cause = its;
            }
            missing += is_missing;
            if (is_missing && state == DONE) {
                add(gone, version);
            } else if (is_missing && (!parent || INT(depth, producer) > INT(depth, parent))) {
                parent = producer;
            }
        }
        if (cause) {
            INT(cause, task) = cause;
        }
        if (missing) {
            INT(waiting, task) = missing;
        } else if (cause) {
            break;
        } else {
            STATE(task) = READY;
            ready++;
        }
        if (parent) {
            extend_strand(self, parent, task, chained);
        }
    }
    return checked(Py_BuildValue("ii", task, ready));
}

static PyObject *inputs_of(Walks *self, PyObject *given) {
    PyObject *rows = PySequence_List(given), *inputs = rows ? PyList_New(0) : NULL;
    if (inputs != NULL) {
        EACH_ITEM(at, rows) {
            int32_t task = ITEM(rows, at);
            EACH_EDGE(edge, task) {
                add(inputs, INT(input, edge));
            }
        }
    }
    Py_XDECREF(rows);
    return checked(inputs);
}

static PyObject *acquire(Walks *self, PyObject *versions) {
    PyObject *blobs = is_list(versions) ? PyList_New(0) : NULL;
    if (blobs != NULL) {
        EACH_ITEM(at, versions) {
            int32_t version = ITEM(versions, at);
            version < 0 ? add(blobs, version) : (void)INT(references, version)++;
        }
    }
    return checked(blobs);
}

static PyObject *release(Walks *self, PyObject *versions) {
    PyObject *rest = is_list(versions) ? PyList_New(0) : NULL;
    if (rest != NULL) {
        EACH_ITEM(at, versions) {
            int32_t version = ITEM(versions, at), extent;
            if (version < 0) {
                add(rest, version);
            } else if (!--INT(references, version) && (extent = INT(extent, version))) {
                INT(extent, version) = 0;
                if (!--INT(extent_references, extent)) {
                    add(rest, extent);
                }
            }
        }
    }
    return checked(rest);
}

static void wake(Walks *self, int32_t version, PyObject *woken) {
    EACH_READ(edge, version) {
        int32_t task = INT(reader, edge), state = STATE(task);
        if (state < DONE && (!--INT(waiting, task) || task >= FAR) && state == WAITING) {
            add(woken, task);
        }
    }
}

static PyObject *wake_readers(Walks *self, PyObject *version) {
    PyObject *woken = PyList_New(0);
    wake(self, number_of(version), woken);
    return checked(woken);
}

static PyObject *place(Walks *self, PyObject *args) {
    PyObject *stored, *withheld, *woken;
    int first;
    if (!PyArg_ParseTuple(args, "O!iO!", &PyList_Type, &stored, &first, &PySet_Type, &withheld) ||
        !(woken = PyList_New(0))) {
        return NULL;
    }
    EACH_ITEM(at, stored) {
        PyObject *row = PyList_GET_ITEM(stored, at);
        if (!is_row(row, 5)) {
            break;
        }
        int32_t version = number_of(PyTuple_GET_ITEM(row, 0));
        int32_t extent = first + number_of(PyTuple_GET_ITEM(row, 1));
        INT(start, version) = number_of(PyTuple_GET_ITEM(row, 2));
        LONG(size, version) = PyLong_AsLong(PyTuple_GET_ITEM(row, 3));
        LONG(checksum, version) = PyLong_AsUnsignedLong(PyTuple_GET_ITEM(row, 4));
        if (INT(references, version) && !PySet_Contains(withheld, PyTuple_GET_ITEM(row, 0))) {
            INT(extent, version) = extent;
            INT(extent_references, extent)++;
            wake(self, version, woken);
        }
    }
    return checked(woken);
}

/* A unit's versions, with how often its own tasks read each: a hash table, in which 0 is free. */
typedef struct {
    int32_t version, reads;
} Made;

static Made *find_made(Made *table, size_t mask, int32_t version) {
    size_t at = (version * 0x9E3779B97F4A7C15) >> 32 & mask;
    while (table[at].version && table[at].version != version) {
        at = (at + 1) & mask;
    }
    return &table[at];
}

static PyObject *sort_versions(Walks *self, PyObject *members) {
    size_t count = 0, mask = 7;
    if (!is_list(members)) {
        return NULL;
    }
    EACH_ITEM(at, members) {
        int32_t task = ITEM(members, at);
        EACH_VERSION(version, task) {
            count++;
        }
    }
    while (mask < 2 * count) {
        mask = 2 * mask + 1;
    }
    Made *table = PyMem_Calloc(mask + 1, sizeof(Made));
    if (table == NULL) {
        return PyErr_NoMemory();
    }
    PyObject *unread = PyList_New(0), *needed = PySet_New(NULL);
    EACH_ITEM(at, members) {
        int32_t task = ITEM(members, at);
        EACH_VERSION(version, task) {
            find_made(table, mask, version)->version = version;
        }
    }
    EACH_ITEM(at, members) {
        int32_t task = ITEM(members, at);
        EACH_EDGE(edge, task) {
            Made *made = find_made(table, mask, INT(input, edge));
            made->version ? (void)made->reads++ : add(needed, INT(input, edge));
        }
    }
    EACH_ITEM(at, members) {
        int32_t task = ITEM(members, at);
        EACH_VERSION(version, task) {
            if (INT(references, version) == find_made(table, mask, version)->reads) {
                add(unread, version);
            }
        }
    }
    PyMem_Free(table);
    return checked(Py_BuildValue("NN", unread, needed));
}

static PyObject *storing(Walks *self, PyObject *args) {
    PyObject *members, *unstored, *found;
    if (!PyArg_ParseTuple(args, "O!O!", &PyList_Type, &members, &PySet_Type, &unstored) ||
        !(found = PyList_New(0))) {
        return NULL;
    }
    EACH_ITEM(at, members) {
        int32_t task = ITEM(members, at);
        EACH_VERSION(version, task) {
            if (version > INT(ticket, task) && !has(unstored, version)) {
                PyList_Append(found, PyList_GET_ITEM(members, at));
                break;
            }
        }
    }
    return checked(found);
}

static PyObject *dated_makers(Walks *self, PyObject *args) {
    PyObject *members, *makers;
    Column *written;
    if (!PyArg_ParseTuple(args, "O!O!", &PyList_Type, &members, column_type, &written) ||
        !(makers = PySet_New(NULL))) {
        return NULL;
    }
    EACH_ITEM(at, members) {
        int32_t task = ITEM(members, at);
        EACH_EDGE(edge, task) {
            int32_t version = INT(input, edge);
            if (version > 0 && *(int64_t *)cell(written, version, 8)) {
                add(makers, INT(producer, version));
            }
        }
    }
    return checked(makers);
}

static int reads(Walks *self, int32_t task, int32_t version) {
    EACH_EDGE(edge, task) {
        if (INT(input, edge) == version) {
            return 1;
        }
    }
    return 0;
}

static PyObject *last_strangers(Walks *self, PyObject *args) {
    PyObject *versions, *found;
    Column *marks, *replacers;
    int first;
    if (!PyArg_ParseTuple(args, "O!O!O!i", &PyList_Type, &versions, column_type, &replacers,
                          column_type, &marks, &first) ||
        !(found = PyList_New(0))) {
        return NULL;
    }
    EACH_ITEM(at, versions) {
        int32_t version = ITEM(versions, at), task = 0;
        int64_t start = Py_MAX(INT(producer, version) + 1, Py_MAX(first, 1));
        int64_t end = Py_MIN(*(int32_t *)cell(replacers, version, 4), marks->count);
        char *cells = marks->cells, *mark;
        while (!task && start < end && (mark = memrchr(cells + start, 1, end - start))) {
            end = mark - cells;
            task = reads(self, end, version) ? 0 : end;
        }
        add(found, task);
    }
    return checked(found);
}

static PyObject *read_across(Walks *self, PyObject *args) {
    PyObject *tasks, *found;
    Column *marks;
    if (!PyArg_ParseTuple(args, "O!O!", &PyList_Type, &tasks, column_type, &marks) ||
        !(found = PyList_New(0))) {
        return NULL;
    }
    EACH_ITEM(at, tasks) {
        int32_t task = ITEM(tasks, at);
        EACH_EDGE(edge, task) {
            int32_t version = INT(input, edge);
            int64_t end = Py_MIN(task, marks->count);
            int64_t start = version > 0 ? (uint32_t)INT(producer, version) + 1L : end;
            if (start < end && memchr((char *)marks->cells + start, 1, end - start)) {
                add(found, version);
            }
        }
    }
    return checked(found);
}

static PyObject *select_alike(Walks *self, PyObject *args) {
    struct {
        int32_t site, kind, is_known, passes;
    } recent[64] = {0}, *verdict;
    PyObject *tasks, *test, *found;
    if (!PyArg_ParseTuple(args, "O!O", &PyList_Type, &tasks, &test) || !(found = PyList_New(0))) {
        return NULL;
    }
    EACH_ITEM(at, tasks) {
        int32_t task = ITEM(tasks, at), site = INT(site, task), kind = INT(kind, task);
        verdict = &recent[(site * 5u + kind) % 64];
        if (!PyErr_Occurred() &&
            !(verdict->is_known && verdict->site == site && verdict->kind == kind)) {
            PyObject *answer = PyObject_CallFunction(test, "i", task);
            *verdict = (typeof(*verdict)){site, kind, 1, answer && PyObject_IsTrue(answer) > 0};
            Py_XDECREF(answer);
        }
        if (verdict->passes) {
            add(found, task);
        }
    }
    return checked(found);
}

static PyObject *highest_reader(Walks *self, PyObject *const *args, Py_ssize_t count) {
    if (count != 2 || (PyObject *)Py_TYPE(args[1]) != column_type ||
        ((Column *)args[1])->code != 'q') {
        return PyErr_Format(PyExc_TypeError, "expected a task, and a column of type q");
    }
    int32_t task = number_of(args[0]);
    int64_t highest = 0;
    EACH_VERSION(version, task) {
        EACH_READ(edge, version) {
            int64_t level = *(int64_t *)cell((Column *)args[1], INT(reader, edge), 8);
            highest = Py_MAX(highest, level);
        }
    }
    return checked(PyLong_FromLongLong(highest));
}

/* Return a version's bytes if its extent is in the cache. If not, there may be no error. */
static PyObject *from_cache(Walks *self, int32_t version, PyObject *cache) {
    PyObject *extent = PyLong_FromLong(INT(extent, version));
    PyObject *data = extent ? PyDict_GetItemWithError(cache, extent) : NULL;
    Py_XDECREF(extent);
    int64_t start = INT(start, version), size = LONG(size, version);
    if (data == NULL) {
        return NULL;
    }
    if (!PyBytes_Check(data) || start < 0 || size < 0 || start + size > PyBytes_GET_SIZE(data)) {
        return PyErr_Format(PyExc_IndexError, "version %d is not inside its extent", version);
    }
    return PyBytes_FromStringAndSize(PyBytes_AS_STRING(data) + start, size);
}

static PyObject *put_inline(Walks *self, PyObject *args) {
    PyObject *versions, *cache, *found, *extents, *rest;
    long long largest, room;
    if (!PyArg_ParseTuple(args, "O!O!LLO!O!", &PyList_Type, &versions, &PyDict_Type, &cache,
                          &largest, &room, &PyDict_Type, &found, &PySet_Type, &extents) ||
        !(rest = PyList_New(0))) {
        return NULL;
    }
    EACH_ITEM(at, versions) {
        int32_t version = ITEM(versions, at);
        int is_small = version >= 0 && room > 0 && LONG(size, version) <= largest;
        PyObject *value = is_small ? from_cache(self, version, cache) : NULL;
        if (value == NULL) {
            add(rest, version);
            continue;
        }
        room -= PyBytes_GET_SIZE(value);
        PyDict_SetItem(found, PyList_GET_ITEM(versions, at), value);
        Py_DECREF(value);
        add(extents, INT(extent, version));
    }
    return checked(rest);
}

static PyObject *cached_values(Walks *self, PyObject *args) {
    PyObject *wanted, *cache, *values;
    Py_ssize_t at, stop;
    int before;
    if (!PyArg_ParseTuple(args, "O!nniO!", &PyList_Type, &wanted, &at, &stop, &before,
                          &PyDict_Type, &cache) ||
        !(values = PyList_New(0))) {
        return NULL;
    }
    for (; at >= 0 && at < Py_MIN(stop, PyList_GET_SIZE(wanted)) && !PyErr_Occurred(); at++) {
        int32_t version = ITEM(wanted, at);
        if (version <= 0 || version >= before || STATE(INT(producer, version)) != DONE) {
            break;
        }
        PyObject *value = from_cache(self, version, cache);
        if (value == NULL) {
            break;
        }
        PyList_Append(values, value);
        Py_DECREF(value);
    }
    return checked(values);
}

/* What `follow` needs to know of a kind of task. */
typedef struct {
    double price, seconds; /* A short one has no price. */
    double may_join;
    double worth; /* The most that a side reader may take, if it saves storing the outputs. */
} Terms;

typedef struct {
    Py_buffer terms;
    PyObject *alone, *early;
    PyObject *turn, *candidates;
    PyObject *inside;  /* How many of their inputs the chain makes, for readers of several. */
    PyObject *outside; /* Readers that have not joined, each with a task that it reads. */
    double spare;      /* Seconds, for more short tasks in this turn. */
    long long room;    /* Bytes, for more arguments. */
} Search;

static Terms terms_of(Walks *self, Search *search, int32_t task) {
    size_t kind = INT(kind, task);
    if (kind < search->terms.len / sizeof(Terms)) {
        return ((Terms *)search->terms.buf)[kind];
    }
    PyErr_SetString(PyExc_IndexError, "no such kind");
    return (Terms){0};
}

/* Count one more of a reader's inputs as the chain's own. Return how many are. */
static long count_inside(Search *search, PyObject *reader) {
    PyObject *known = PyDict_GetItem(search->inside, reader);
    long count = 1 + (known ? PyLong_AsLong(known) : 0);
    PyObject *item = PyLong_FromLong(count);
    if (item != NULL) {
        PyDict_SetItem(search->inside, reader, item);
        Py_DECREF(item);
    }
    return count;
}

static void meet_reader(Walks *self, Search *search, PyObject *maker, int32_t task) {
    PyObject *reader = PyLong_FromLong(task);
    if (reader == NULL) {
        return;
    }
    int32_t waiting = INT(waiting, task);
    Terms terms = terms_of(self, search, task);
    int can_join = (waiting <= 1 || count_inside(search, reader) >= waiting) &&
                   STATE(task) == WAITING && !INT(cause, task) && task < FAR && terms.may_join &&
                   !PySet_Contains(search->alone, reader) && !PySet_Contains(search->early, reader);
    if (can_join && !terms.price && search->spare > 0 && search->room > 0) {
        search->spare -= terms.seconds;
        PyList_Append(search->turn, reader);
        if (waiting > 1 && PyDict_GetItem(search->outside, reader)) {
            PyDict_DelItem(search->outside, reader);
        }
    } else {
        PyDict_SetItem(search->outside, reader, maker);
        if (can_join && terms.price) {
            PyList_Append(search->candidates, reader);
        }
    }
    Py_DECREF(reader);
}

/* Add those of the candidates that are worth a turn of their own, beside the next link. */
static void add_sides(Walks *self, Search *search, double spare) {
    for (Py_ssize_t at = 0; at < PyList_GET_SIZE(search->candidates); at++) {
        PyObject *side = PyList_GET_ITEM(search->candidates, at);
        PyObject *maker = PyDict_GetItem(search->outside, side); /* The link has none. */
        double price = terms_of(self, search, number_of(side)).price;
        if (maker && price <= spare && price <= terms_of(self, search, number_of(maker)).worth) {
            spare -= price;
            PyList_Append(search->turn, side);
            PyDict_DelItem(search->outside, side);
        }
    }
}

static PyObject *follow(Walks *self, PyObject *args) {
    Search search;
    PyObject *link, *choose;
    Py_ssize_t most_links;
    double least, short_part, side_part;
    if (!PyArg_ParseTuple(args, "O!ny*O!O!dddLO", &PyLong_Type, &link, &most_links, &search.terms,
                          &PySet_Type, &search.alone, &PySet_Type, &search.early, &least,
                          &short_part, &side_part, &search.room, &choose)) {
        return NULL;
    }
    PyObject *tasks = search.turn = PyList_New(0), *links = PyList_New(0);
    search.candidates = PyList_New(0);
    search.inside = PyDict_New();
    search.outside = PyDict_New();
    Py_ssize_t at = 0; /* The first task whose readers have not been met. */
    for (Py_INCREF(link); !PyErr_Occurred();) {
        double price = terms_of(self, &search, number_of(link)).price;
        PyList_Append(tasks, link);
        if (price) {
            PyList_Append(links, link);
        }
        search.spare = (price ? price : least) * short_part;
        for (; at < PyList_GET_SIZE(tasks) && !PyErr_Occurred(); at++) {
            int32_t task = ITEM(tasks, at);
            search.room -= LONG(arguments, task + 1) - LONG(arguments, task);
            EACH_VERSION(version, task) {
                EACH_READ(edge, version) {
                    meet_reader(self, &search, PyList_GET_ITEM(tasks, at), INT(reader, edge));
                }
            }
        }
        Py_ssize_t count = PyList_GET_SIZE(search.candidates);
        if (!count || PyList_GET_SIZE(links) >= most_links || search.room < 0 || PyErr_Occurred()) {
            break;
        }
        Py_SETREF(link, count == 1
                            ? Py_NewRef(PyList_GET_ITEM(search.candidates, 0))
                            : PyObject_CallFunctionObjArgs(choose, search.candidates, link, NULL));
        if (link != NULL) {
            PyDict_DelItem(search.outside, link);
            add_sides(self, &search, price * side_part);
            PyList_SetSlice(search.candidates, 0, count, NULL);
        }
    }
    PyBuffer_Release(&search.terms);
    Py_XDECREF(link);
    Py_XDECREF(search.candidates);
    Py_XDECREF(search.inside);
    return checked(Py_BuildValue("NNN", tasks, links, search.outside));
}

static Column *column_of(PyObject *table, const char *name, char code) {
    PyObject *found = PyErr_Occurred() ? NULL : PyObject_GetAttrString(table, name);
    if (found && ((PyObject *)Py_TYPE(found) != column_type || ((Column *)found)->code != code)) {
        Py_CLEAR(found);
        PyErr_Format(PyExc_TypeError, "expected %s to be a column of type %c", name, code);
    }
    return (Column *)found;
}

static PyObject *walks_new(PyTypeObject *cls, PyObject *args, PyObject *keywords) {
    PyObject *tables[5];
    Walks *self;
    if (!PyArg_ParseTuple(args, "OOOOO", tables, tables + 1, tables + 2, tables + 3, tables + 4) ||
        !(self = (Walks *)cls->tp_alloc(cls, 0))) {
        return NULL;
    }
#define BIND(own, table, name, code) self->own = column_of(tables[table], #name, code);
    COLUMNS(BIND)
    return checked((PyObject *)self);
}

static void walks_dealloc(Walks *self) {
#define UNBIND(own, table, name, code) Py_XDECREF(self->own);
    COLUMNS(UNBIND)
    Py_TYPE(self)->tp_free(self);
}

#define METHOD(name, how) {#name, (PyCFunction)(void *)name, how}
static PyMethodDef methods[] = {
    METHOD(write_calls, METH_VARARGS),
    METHOD(own_versions, METH_VARARGS),
    METHOD(add_readers, METH_VARARGS),
    METHOD(await_inputs, METH_VARARGS),
    METHOD(inputs_of, METH_O),
    METHOD(acquire, METH_O),
    METHOD(release, METH_O),
    METHOD(wake_readers, METH_O),
    METHOD(place, METH_VARARGS),
    METHOD(sort_versions, METH_O),
    METHOD(storing, METH_VARARGS),
    METHOD(dated_makers, METH_VARARGS),
    METHOD(last_strangers, METH_VARARGS),
    METHOD(read_across, METH_VARARGS),
    METHOD(select_alike, METH_VARARGS),
    METHOD(highest_reader, METH_FASTCALL),
    METHOD(put_inline, METH_VARARGS),
    METHOD(cached_values, METH_VARARGS),
    METHOD(follow, METH_VARARGS),
    {NULL},
};

static PyTypeObject WalksType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tessel.core._walks.Walks",
    .tp_basicsize = sizeof(Walks),
    .tp_new = walks_new,
    .tp_dealloc = (destructor)walks_dealloc,
    .tp_methods = methods,
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tessel.core._walks", NULL, -1};

PyMODINIT_FUNC PyInit__walks(void) {
    PyObject *columns = PyImport_ImportModule("tessel.core._columns");
    column_type = columns ? PyObject_GetAttrString(columns, "Column") : NULL;
    Py_XDECREF(columns);
    PyObject *module = column_type ? PyModule_Create(&definition) : NULL;
    if (module != NULL && PyModule_AddType(module, &WalksType) < 0) {
        Py_CLEAR(module);
    }
    return module;
}
