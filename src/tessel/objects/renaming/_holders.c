/* Accounts for each reference to some objects. `_holders.pyi` has the interface.
 *
 * It starts from the running frames, and stops once no reference is missing. So it goes through the
 * whole heap only if one is far away, or hidden.
 */
#define Py_BUILD_CORE_MODULE
#include "../../_common.h"

#include <internal/pycore_frame.h>
#if PY_VERSION_HEX >= 0x030E0000
#include <internal/pycore_interpframe.h>
#endif

#define NEARBY 20000 /* How many objects to try before the collector's list. */

static PyObject *get_objects, *current_frames;

typedef struct {
    PyObject *wanted, *seen, *queue, *holders;
    PyObject *holder; /* NULL for a running frame. */
    Py_ssize_t missing, visited;
    int is_nearby;
} Count;

static int by_address(const void *one, const void *other) {
    uintptr_t left = *(const uintptr_t *)one, right = *(const uintptr_t *)other;
    return (left > right) - (left < right);
}

/* Return whether it is met for the first time, or -1. */
static int is_new(Count *count, PyObject *item) {
    PyObject *key = PyLong_FromVoidPtr(item);
    int is_old = key ? PySet_Contains(count->seen, key) : -1;
    int status = is_old ? is_old : PySet_Add(count->seen, key);
    Py_XDECREF(key);
    return status < 0 ? -1 : !is_old;
}

static int enqueue(Count *count, PyObject *item) {
    int status = is_new(count, item);
    return status > 0 ? PyList_Append(count->queue, item) : status;
}

static int meet(PyObject *item, void *argument) {
    Count *count = argument;
    PyObject **wanted = PySequence_Fast_ITEMS(count->wanted);
    if (bsearch(&item, wanted, PyList_GET_SIZE(count->wanted), sizeof item, by_address)) {
        count->missing--;
        if (count->holder != NULL && PyList_Append(count->holders, count->holder) < 0) {
            return -1;
        }
    }
    int is_for_later = count->is_nearby
                           ? PyType_Check(item) || PyModule_Check(item) || PyFunction_Check(item)
                           : PyObject_GC_IsTracked(item);
    return is_for_later || !PyObject_IS_GC(item) ? 0 : enqueue(count, item);
}

static int visit_queue(Count *count, Py_ssize_t limit) {
    int status = 0;
    while (status == 0 && count->missing > 0 &&
           count->visited < Py_MIN(limit, PyList_GET_SIZE(count->queue))) {
        count->holder = PyList_GET_ITEM(count->queue, count->visited);
        count->visited++;
        status = Py_TYPE(count->holder)->tp_traverse(count->holder, meet, count);
    }
    return status;
}

/* A running generator shows the collector its variables only at some times. */
static int pass_over_generator(Count *count, PyFrameObject *frame) {
    PyObject *generator = PyFrame_GetGenerator(frame);
    Py_XDECREF(generator); /* Its caller has it too. */
    return generator && is_new(count, generator) < 0 ? -1 : 0;
}

static int visit_variables(Count *count, PyFrameObject *frame) {
    PyCodeObject *code = PyFrame_GetCode(frame);
    int status = enqueue(count, frame->f_frame->f_globals);
    for (int at = 0; status == 0 && at < code->co_nlocalsplus; at++) {
        uintptr_t slot; /* From Python 3.14 the lowest bit marks what is not counted. */
        memcpy(&slot, &frame->f_frame->localsplus[at], sizeof slot);
        status = slot && !(slot & 1) ? meet((PyObject *)slot, count) : 0;
    }
    Py_DECREF(code);
    return status;
}

static int for_each_frame(Count *count, PyObject *frames, int (*act)(Count *, PyFrameObject *)) {
    PyObject *innermost;
    for (Py_ssize_t at = 0; !PyErr_Occurred() && PyDict_Next(frames, &at, NULL, &innermost);) {
        for (PyFrameObject *frame = (PyFrameObject *)Py_NewRef(innermost); frame != NULL;) {
            Py_SETREF(frame, act(count, frame) == 0 ? PyFrame_GetBack(frame) : NULL);
        }
    }
    return PyErr_Occurred() ? -1 : 0;
}

static int visit_heap(Count *count) {
    PyObject *all = PyObject_CallNoArgs(get_objects);
    count->is_nearby = 0;
    int status = all ? visit_queue(count, PY_SSIZE_T_MAX) : -1;
    for (Py_ssize_t at = all ? PyList_GET_SIZE(all) : 0; status == 0 && count->missing > 0 && at--;) {
        /* The newest are at one end, which depends on the version and on their generation. */
        Py_ssize_t done = PyList_GET_SIZE(all) - 1 - at;
        PyObject *item = PyList_GET_ITEM(all, done % 2 ? PyList_GET_SIZE(all) - 1 - done / 2 : done / 2);
        status = enqueue(count, item) < 0 ? -1 : visit_queue(count, PY_SSIZE_T_MAX);
    }
    Py_XDECREF(all);
    return status;
}

static PyObject *of(PyObject *module, PyObject *args) {
    Count count = {.is_nearby = 1};
    Py_ssize_t known;
    if (!PyArg_ParseTuple(args, "O!n", &PyList_Type, &count.wanted, &known)) {
        return NULL;
    }
    int was_enabled = PyGC_Disable();
    PyObject *frames = PyObject_CallNoArgs(current_frames);
    count.missing = -known;
    for (Py_ssize_t at = 0; at < PyList_GET_SIZE(count.wanted); at++) {
        count.missing += Py_REFCNT(PyList_GET_ITEM(count.wanted, at));
    }
    int failed = !frames || !(count.seen = PySet_New(NULL)) || !(count.queue = PyList_New(0)) ||
                 !(count.holders = PyList_New(0)) || is_new(&count, count.seen) < 0 ||
                 is_new(&count, count.queue) < 0 || is_new(&count, count.holders) < 0 ||
                 for_each_frame(&count, frames, pass_over_generator) ||
                 for_each_frame(&count, frames, visit_variables) || visit_queue(&count, NEARBY) ||
                 (count.missing > 0 && visit_heap(&count));
    PyObject *result = failed ? NULL : Py_NewRef(count.missing > 0 ? Py_None : count.holders);
    Py_XDECREF(count.holders);
    Py_XDECREF(count.queue);
    Py_XDECREF(count.seen);
    Py_XDECREF(frames);
    if (was_enabled) {
        PyGC_Enable();
    }
    return result;
}

static PyMethodDef functions[] = {{"of", of, METH_VARARGS}, {NULL}};

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "tessel.objects.renaming._holders", NULL, -1, functions,
};

PyMODINIT_FUNC PyInit__holders(void) {
    int is_ready = (get_objects = import_from("gc", "get_objects")) &&
                   (current_frames = import_from("sys", "_current_frames"));
    return is_ready ? PyModule_Create(&definition) : NULL;
}
