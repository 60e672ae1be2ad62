/* Hearing that the script is about to run a library's code, whatever has wrapped that library.
 *
 * An armed library's code cannot be executed. The fault makes it executable again, and calls Python
 * before the library goes on. It is raised by the thread's own call, so that is as safe as any
 * callback. A fault anywhere else goes to whoever had the signal before.
 *
 * Variables can be *hidden* in the same way, for the arrays and `ctypes` objects that lie in them.
 */
#include <Python.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/syscall.h>

typedef struct {
    char *start;
    size_t size;
    int is_armed;
} Wire;

enum { MOST_WIRES = 1024 };
static Wire wires[MOST_WIRES];
static int count;
static PyObject *listener;
static struct sigaction previous;

/* Each is a bytes object of starts and ends, in order. Other data shares the variables' pages. */
static PyObject *pages, *variables, *reader;
static int is_hidden;

typedef struct {
    int (*function)(void *);
    void *argument;
} Call;

static void wait_for_room(void *given) {
    Call *call = given;
    while (Py_IsInitialized() && Py_AddPendingCall(call->function, call->argument) < 0) {
        usleep(100);
    }
    free(call);
}

/* Python's queue may be full. To lose the call would hide a library's use, or its refusal. */
static void call_later(int (*function)(void *), void *argument) {
    if (Py_AddPendingCall(function, argument) == 0) {
        return;
    }
    Call *call = malloc(sizeof *call);
    if (call != NULL) {
        *call = (Call){function, argument};
    }
    if (call == NULL || PyThread_start_new_thread(wait_for_room, call) == (unsigned long)-1) {
        Py_FatalError("no room to follow a library's use");
    }
}

static int is_within(PyObject *spans, void *address) {
    void **edges = spans ? (void **)PyBytes_AS_STRING(spans) : NULL;
    size_t low = 0, high = spans ? PyBytes_GET_SIZE(spans) / sizeof *edges : 0;
    while (low < high) {
        size_t middle = (low + high) / 2;
        if (edges[middle] <= address) {
            low = middle + 1;
        } else {
            high = middle;
        }
    }
    return low % 2;
}

/* Past the hook for `mprotect`, which may read the whole list of mappings: 1 ms for each fault. */
static void protect(char *start, size_t size, int protection) {
    syscall(SYS_mprotect, start, size, protection);
}

static void set_hidden(int hides) {
    char **edges = hides != is_hidden ? (char **)PyBytes_AS_STRING(pages) : NULL;
    for (size_t at = 0; edges && at < PyBytes_GET_SIZE(pages) / sizeof *edges; at += 2) {
        protect(edges[at], edges[at + 1] - edges[at], hides ? PROT_NONE : PROT_READ | PROT_WRITE);
    }
    is_hidden = hides;
}

static int hide_again(void *unused) {
    set_hidden(reader != NULL);
    return 0;
}

static void set_armed(Wire *wire, int is_armed) {
    wire->is_armed = is_armed;
    protect(wire->start, wire->size, is_armed ? PROT_READ : PROT_READ | PROT_EXEC);
}

static int arm_again(void *wire) {
    if (listener != NULL) {
        set_armed(wire, 1);
    }
    return 0;
}

static int raise_later(void *error) {
    PyErr_SetObject((PyObject *)Py_TYPE(error), error);
    Py_DECREF(error);
    return -1;
}

/* An error that was put off can be raised as the next listener begins. */
static PyObject *or_error(PyObject *answer) {
    PyObject *kind, *traceback;
    if (answer == NULL) {
        PyErr_Fetch(&kind, &answer, &traceback);
        PyErr_NormalizeException(&kind, &answer, &traceback);
        Py_XDECREF(kind);
        Py_XDECREF(traceback);
    }
    return answer;
}

static void tell(Wire *wire, int is_late) {
    PyGILState_STATE lock = PyGILState_Ensure();
    PyObject *kind, *value, *traceback;
    PyErr_Fetch(&kind, &value, &traceback);
    PyObject *answer =
        listener ? or_error(PyObject_CallFunction(listener, "ni", wire - wires, is_late)) : NULL;
    if (answer == Py_False) {
        set_armed(wire, 0); /* An earlier fault's `arm_again` may have run inside the listener. */
        call_later(arm_again, wire);
    } else if (answer != NULL && PyExceptionInstance_Check(answer)) {
        call_later(raise_later, Py_NewRef(answer));
    }
    Py_XDECREF(answer);
    PyErr_Restore(kind, value, traceback);
    PyGILState_Release(lock);
}

/* A library's own thread cannot wait for Python's lock, whose holder may be waiting for it. */
static int tell_late(void *wire) {
    tell(wire, 1);
    return 0;
}

static void tell_reader(void *address) {
    PyGILState_STATE lock = PyGILState_Ensure();
    PyObject *kind, *value, *traceback, *callback = Py_XNewRef(reader);
    PyErr_Fetch(&kind, &value, &traceback);
    PyObject *answer =
        callback ? or_error(PyObject_CallFunction(callback, "K", (uint64_t)address)) : NULL;
    if (answer != NULL && PyExceptionInstance_Check(answer)) {
        call_later(raise_later, Py_NewRef(answer));
    }
    Py_XDECREF(answer);
    Py_XDECREF(callback);
    set_hidden(0);
    PyErr_Restore(kind, value, traceback);
    PyGILState_Release(lock);
}

/* The earlier handler may pass the fault back, if it had found this one in place. */
static void pass_on(int number, siginfo_t *about, void *context) {
    static __thread __attribute__((tls_model("initial-exec"))) int is_passing;
    if (is_passing || previous.sa_handler == SIG_DFL || previous.sa_handler == SIG_IGN) {
        signal(SIGSEGV, SIG_DFL);
        raise(SIGSEGV);
        return;
    }
    is_passing = 1;
    if (previous.sa_flags & SA_SIGINFO) {
        previous.sa_sigaction(number, about, context);
    } else {
        previous.sa_handler(number);
    }
    is_passing = 0;
}

static void on_fault(int number, siginfo_t *about, void *context) {
    int error = errno;
    for (Wire *wire = wires; about->si_code == SEGV_ACCERR && wire < wires + count; wire++) {
        if ((size_t)((char *)about->si_addr - wire->start) < wire->size) {
            set_armed(wire, 0);
            if (PyGILState_GetThisThreadState() != NULL) {
                tell(wire, 0);
            } else {
                call_later(tell_late, wire);
            }
            errno = error;
            return;
        }
    }
    if (about->si_code == SEGV_ACCERR && is_within(pages, about->si_addr)) {
        set_hidden(0);
        if (is_within(variables, about->si_addr)) {
            tell_reader(about->si_addr);
        }
        call_later(hide_again, NULL);
        errno = error;
        return;
    }
    pass_on(number, about, context);
}

static PyObject *arm(PyObject *module, PyObject *args) {
    int index;
    unsigned long long start, size;
    PyObject *callback;
    if (!PyArg_ParseTuple(args, "iKKO", &index, &start, &size, &callback)) {
        return NULL;
    }
    if (index < 0 || index >= MOST_WIRES) {
        return PyErr_Format(PyExc_RuntimeError, "the script has loaded too many libraries");
    }
    Py_XSETREF(listener, Py_NewRef(callback));
    struct sigaction own = {.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO | SA_NODEFER}, last;
    sigaction(SIGSEGV, &own, &last);
    if (last.sa_sigaction != on_fault) {
        previous = last;
    }
    if (!wires[index].is_armed) {
        wires[index] = (Wire){(char *)start, size, 0};
        count = Py_MAX(count, index + 1);
        set_armed(&wires[index], 1);
    }
    Py_RETURN_NONE;
}

static PyObject *release(PyObject *module, PyObject *number) {
    long index = PyLong_AsLong(number);
    if (index >= 0 && index < count && wires[index].is_armed) {
        set_armed(&wires[index], 0);
    }
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyObject *hide(PyObject *module, PyObject *args) {
    PyObject *new_pages, *new_variables, *callback;
    if (!PyArg_ParseTuple(args, "SSO", &new_pages, &new_variables, &callback)) {
        return NULL;
    }
    set_hidden(0);
    Py_XSETREF(pages, Py_NewRef(new_pages));
    Py_XSETREF(variables, Py_NewRef(new_variables));
    Py_XSETREF(reader, Py_NewRef(callback));
    set_hidden(1);
    Py_RETURN_NONE;
}

/* The collector reads classes that share the variables' pages. */
static PyObject *after_collection(PyObject *module, PyObject *args) {
    hide_again(NULL);
    Py_RETURN_NONE;
}

static PyObject *show(PyObject *module, PyObject *unused) {
    set_hidden(0);
    Py_CLEAR(reader);
    Py_RETURN_NONE;
}

static PyObject *disarm(PyObject *module, PyObject *unused) {
    Py_DECREF(show(module, NULL));
    for (Wire *wire = wires; wire < wires + count; wire++) {
        if (wire->is_armed) {
            set_armed(wire, 0);
        }
    }
    struct sigaction last;
    if (sigaction(SIGSEGV, NULL, &last) == 0 && last.sa_sigaction == on_fault) {
        sigaction(SIGSEGV, &previous, NULL);
    }
    Py_CLEAR(listener);
    Py_RETURN_NONE;
}

typedef struct {
    PyObject *kinds, *spans, *found;
} Search;

static int search_in(PyObject *item, void *context) {
    Search *search = context;
    PyTypeObject *kind = Py_TYPE(item);
    if (kind == &PyDict_Type || kind == &PyTuple_Type) { /* The collector may not know these. */
        return PyObject_GC_IsTracked(item) ? 0 : kind->tp_traverse(item, search_in, search);
    }
    int is_large;
    int points = kind == &PyLong_Type &&
                 is_within(search->spans, (void *)PyLong_AsLongAndOverflow(item, &is_large));
    for (Py_ssize_t at = 0; at < PyTuple_GET_SIZE(search->kinds); at++) {
        PyTypeObject *base = (PyTypeObject *)PyTuple_GET_ITEM(search->kinds, at);
        char *end = (char *)item + (PyType_IsSubtype(kind, base) ? base->tp_basicsize : 0);
        for (void **word = (void **)(item + 1); word < (void **)end; word++) {
            points |= is_within(search->spans, *word);
        }
    }
    return points ? PyList_Append(search->found, item) : 0;
}

static PyObject *pointing_within(PyObject *module, PyObject *args) {
    PyObject *items;
    Search search;
    if (!PyArg_ParseTuple(args, "O!O!S", &PyList_Type, &items, &PyTuple_Type, &search.kinds,
                          &search.spans)) {
        return NULL;
    }
    if ((search.found = PyList_New(0)) && PyList_Type.tp_traverse(items, search_in, &search)) {
        Py_CLEAR(search.found);
    }
    return search.found;
}

static PyMethodDef functions[] = {
    {"arm", arm, METH_VARARGS},
    {"release", release, METH_O},
    {"hide", hide, METH_VARARGS},
    {"pointing_within", pointing_within, METH_VARARGS},
    {"after_collection", after_collection, METH_VARARGS},
    {"show", show, METH_NOARGS},
    {"disarm", disarm, METH_NOARGS},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tessel.script.residue._tripwire", NULL, -1,
                                 functions};

PyMODINIT_FUNC PyInit__tripwire(void) { return PyModule_Create(&definition); }
