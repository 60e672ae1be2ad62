/* The numbers of the Fortran units that the user's libraries name, since libgfortran lists none.
 *
 * `ambient.runtimes` points a library's own imports of the statements that can open a unit here.
 */
#include <Python.h>
#include <pthread.h>

typedef struct {
    int32_t flags, unit;
} Statement;

typedef struct {
    void (*run)(Statement *);
    int is_open;
} Original;

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static int32_t *units;
static size_t count;

static void note(int32_t unit) {
    pthread_mutex_lock(&lock);
    size_t at = count;
    while (at && units[at - 1] != unit) {
        at--;
    }
    if (!at) {
        if ((units = realloc(units, (count + 1) * sizeof unit)) == NULL) {
            abort();
        }
        units[count++] = unit;
    }
    pthread_mutex_unlock(&lock);
}

static void run_and_note(Original *original, Statement *statement) {
    int32_t unit = statement->unit;
    original->run(statement);
    if (original->is_open) {
        note(statement->unit); /* A `newunit` has its number only now. */
    } else if (unit > 0 && unit != 5 && unit != 6) {
        note(unit);
    }
}

/* A process may have several versions of the runtime, so each original has a hook of its own. */
#define EACH(DO) DO(0) DO(1) DO(2) DO(3) DO(4) DO(5) DO(6) DO(7) DO(8) DO(9) DO(10) DO(11)
#define DEFINE(at)                                                                                 \
    static void hook_##at(Statement *statement) { run_and_note(&originals[at], statement); }
#define NAME(at) hook_##at,
static Original originals[12];
EACH(DEFINE)
static void *const hooks[] = {EACH(NAME)};

static PyObject *hook_for(PyObject *module, PyObject *args) {
    unsigned long long address;
    int is_open;
    if (!PyArg_ParseTuple(args, "Kp", &address, &is_open)) {
        return NULL;
    }
    for (size_t at = 0; at < Py_ARRAY_LENGTH(hooks); at++) {
        if (originals[at].run == NULL || originals[at].run == (void *)address) {
            originals[at] = (Original){(void *)address, is_open};
            return PyLong_FromVoidPtr(hooks[at]);
        }
    }
    return PyErr_Format(PyExc_RuntimeError, "the script has loaded too many copies of libgfortran");
}

static PyObject *take(PyObject *module, PyObject *unused) {
    pthread_mutex_lock(&lock);
    PyObject *data = PyBytes_FromStringAndSize((char *)units, count * sizeof *units);
    count = 0;
    pthread_mutex_unlock(&lock);
    return data;
}

static PyMethodDef functions[] = {
    {"hook_for", hook_for, METH_VARARGS},
    {"take", take, METH_NOARGS},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tessel.ambient._units", NULL, -1,
                                 functions};

PyMODINIT_FUNC PyInit__units(void) { return PyModule_Create(&definition); }
