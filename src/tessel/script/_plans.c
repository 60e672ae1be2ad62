/* The steps of a planned call. `plans.py` says what each part is, and `_plans.pyi` has their names.
 *
 * It only puts the parts in order. A call takes about a hundred such small steps, and they cost
 * twice as much as bytecode.
 */
#include "../_attributes.h"

#include <internal/pycore_interp.h>

#include "../_parts.h"

#define EACH_PART(DO)                                                                              \
    DO(acquire) DO(release) DO(link) DO(site) DO(recall) DO(describe) DO(no_files) DO(is_calm)     \
    DO(nearest) DO(unguarded) DO(is_as_before) DO(freeze) DO(calls_per_freeze) DO(last_calls)      \
    DO(counts) DO(before_first) DO(before_second) DO(is_ready) DO(hooks) DO(marks_for_call)        \
    DO(send) DO(rename) DO(misses) DO(reader) DO(make_future) DO(end) DO(clock) DO(planner)

#define EACH_ATTRIBUTE(DO) DO(submitted) DO(next_ticket) DO(marks_calls) DO(lent)

typedef struct {
    PyObject_HEAD
    vectorcallfunc call;
    EACH_PART(DECLARE_PART)
    EACH_ATTRIBUTE(DECLARE_ATTRIBUTE)
} Plan;

static PyObject *FILES, *END_CALL, *LAST_CALL, *NO_WRITES;

/* Set the collector's first threshold, and return the old one. */
static int swap_threshold(int threshold) {
#if PY_VERSION_HEX < 0x030E0000
    int *place = &PyInterpreterState_Get()->gc.generations[0].threshold, old = *place;
    *place = threshold;
    return old;
#else
    PyObject *error = PyErr_GetRaisedException(), *gc = PyImport_ImportModule("gc");
    PyObject *all = gc ? PyObject_CallMethod(gc, "get_threshold", NULL) : NULL;
    int old = all ? PyLong_AsInt(PyTuple_GET_ITEM(all, 0)) : threshold;
    Py_XDECREF(all ? PyObject_CallMethod(gc, "set_threshold", "i", threshold) : NULL);
    Py_XDECREF(all);
    Py_XDECREF(gc);
    PyErr_SetRaisedException(error);
    return old;
#endif
}

static int add_to_count(Plan *self, long more) {
    PyObject *old = PyObject_GetItem(self->counts, self->site);
    PyObject *new = old ? PyLong_FromLong(PyLong_AsLong(old) + more) : NULL;
    int status = new ? PyDict_SetItem(self->counts, self->site, new) : -1;
    Py_XDECREF(old);
    Py_XDECREF(new);
    return status;
}

/* The tests that may send a call elsewhere, as into the script. */
static int may_follow(Plan *self, PyObject *args, PyObject *caller) {
    return is_yes(CALL0(self->is_calm)) && is_yes(CALL(self->nearest, caller, self->unguarded)) &&
           (self->is_as_before == Py_None || is_yes(CALL(self->is_as_before, args, caller)));
}

static int begin(Plan *self) {
    Py_ssize_t submitted = as_number(read_attribute(self->link, &self->submitted));
    if (submitted % PyLong_AsSsize_t(self->calls_per_freeze) == 0 && !went_well(CALL0(self->freeze))) {
        return 0;
    }
    PyObject *ticket = read_attribute(self->link, &self->next_ticket);
    int status = ticket ? PyDict_SetItem(self->last_calls, self->site, ticket) : -1;
    Py_XDECREF(ticket);
    return status == 0 && add_to_count(self, 1) == 0;
}

/* Mark the call's place, and return its files. Return NULL, perhaps with no exception, on a miss. */
static PyObject *get_ready(Plan *self, PyObject *args, PyObject *kwargs, PyObject *repeat) {
    int is_new = self->recall != Py_None && repeat == Py_None;
    /* To describe may sync, so it comes before the marks, as in the general way. */
    PyObject *files = is_new ? CALL(self->describe, args, kwargs) : Py_NewRef(self->no_files);
    if (files == NULL || files == Py_None || !went_well(CALL0(self->before_first)) ||
        !went_well(CALL0(self->before_second))) {
        Py_CLEAR(files);
    } else if (repeat != Py_None) {
        Py_SETREF(files, PyObject_CallMethodOneArg(repeat, FILES, self->is_ready));
    } else if (!is_yes(CALL0(self->is_ready))) {
        Py_CLEAR(files);
    }
    if (files == Py_None) {
        Py_CLEAR(files);
    }
    return files;
}

/* Return the ticket, or 0 if nothing has been submitted, or -1 with an exception. */
static Py_ssize_t submit(Plan *self, PyObject *args, PyObject *kwargs, PyObject *repeat) {
    PyObject *files = get_ready(self, args, kwargs, repeat);
    int is_marked = files ? is_attribute_true(self->hooks, &self->marks_calls) : -1;
    Py_ssize_t ticket = 0;
    if (is_marked == 0 || (is_marked > 0 && is_no(CALL(self->marks_for_call, args, kwargs)))) {
        ticket = as_number(self->rename == Py_None ? CALL(self->send, args, kwargs, NO_WRITES, files)
                                                   : CALL(self->rename, args, kwargs, files));
    }
    Py_XDECREF(files);
    if (PyErr_Occurred() && PyErr_ExceptionMatches(self->misses)) {
        PyErr_Clear();
        return 0;
    }
    return PyErr_Occurred() ? -1 : ticket;
}

static PyObject *give_back_lent(Plan *self) {
    int has_lent = is_attribute_true(self->reader, &self->lent);
    return has_lent < 0 ? NULL
           : has_lent   ? PyObject_CallMethodNoArgs(self->reader, END_CALL)
                        : Py_NewRef(Py_None);
}

static PyObject *finish(Plan *self, Py_ssize_t ticket) {
    PyObject *version = PyLong_FromSsize_t(ticket + 1), *now = NULL;
    PyObject *result = version ? CALL(self->make_future, version) : NULL;
    if (result == NULL || !went_well(CALL0(self->end)) || (now = CALL0(self->clock)) == NULL ||
        PyObject_SetAttr(self->planner, LAST_CALL, now) < 0) {
        Py_CLEAR(result);
    }
    Py_XDECREF(version);
    Py_XDECREF(now);
    return result;
}

static PyObject *follow(Plan *self, PyObject *args, PyObject *kwargs, PyObject *caller) {
    PyObject *repeat = self->recall == Py_None ? Py_NewRef(Py_None) : CALL(self->recall, args, kwargs);
    Py_ssize_t ticket = 0;
    if (repeat != NULL && may_follow(self, args, caller) && begin(self)) {
        int threshold = swap_threshold(0); /* A finalizer would find objects half renamed. */
        ticket = submit(self, args, kwargs, repeat);
        swap_threshold(threshold);
        FINALLY(give_back_lent(self));
        if (ticket == 0 && !PyErr_Occurred()) {
            add_to_count(self, -1);
        }
    }
    Py_XDECREF(repeat);
    return PyErr_Occurred() ? NULL : ticket ? finish(self, ticket) : Py_NewRef(Py_None);
}

static PyObject *plan_call(PyObject *plan, PyObject *const *given, size_t count, PyObject *names) {
    Plan *self = (Plan *)plan;
    if (PyVectorcall_NARGS(count) != 3) {
        return PyErr_Format(PyExc_TypeError, "expected arguments, keywords and a frame");
    }
    if (!went_well(CALL0(self->acquire))) {
        return NULL;
    }
    PyObject *result = follow(self, given[0], given[1], given[2]);
    FINALLY(CALL0(self->release));
    if (PyErr_Occurred()) {
        Py_CLEAR(result);
    }
    return result;
}

DEFINE_TYPE(Plan, "tessel.script._plans.Plan", plan_call)

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tessel.script._plans", NULL, -1};

PyMODINIT_FUNC PyInit__plans(void) {
    FILES = PyUnicode_InternFromString("files");
    END_CALL = PyUnicode_InternFromString("end_call");
    LAST_CALL = PyUnicode_InternFromString("last_call");
    NO_WRITES = PyTuple_New(0);
    PyObject *module = PyErr_Occurred() ? NULL : PyModule_Create(&definition);
    if (module != NULL && PyModule_AddType(module, &PlanType) < 0) {
        Py_CLEAR(module);
    }
    return module;
}
