/* Has each use of a compiled class's instances call a function first. See `_curtain.pyi`. */
#include <Python.h>

typedef PyObject *Object;

/* For each slot: its table, its result and the one for errors, its parameters, and its arguments. */
#define SLOTS(X) \
    X(tp_getattro, cls, Object, NULL, (Object self, Object a), (self, a)) \
    X(tp_repr, cls, Object, NULL, (Object self), (self)) \
    X(tp_str, cls, Object, NULL, (Object self), (self)) \
    X(tp_iter, cls, Object, NULL, (Object self), (self)) \
    X(tp_iternext, cls, Object, NULL, (Object self), (self)) \
    X(tp_call, cls, Object, NULL, (Object self, Object a, Object b), (self, a, b)) \
    X(tp_richcompare, cls, Object, NULL, (Object self, Object a, int b), (self, a, b)) \
    X(mp_length, cls->tp_as_mapping, Py_ssize_t, -1, (Object self), (self)) \
    X(mp_subscript, cls->tp_as_mapping, Object, NULL, (Object self, Object a), (self, a)) \
    X(mp_ass_subscript, cls->tp_as_mapping, int, -1, (Object self, Object a, Object b), (self, a, b)) \
    X(sq_length, cls->tp_as_sequence, Py_ssize_t, -1, (Object self), (self)) \
    X(sq_item, cls->tp_as_sequence, Object, NULL, (Object self, Py_ssize_t a), (self, a)) \
    X(sq_contains, cls->tp_as_sequence, int, -1, (Object self, Object a), (self, a)) \
    X(bf_getbuffer, cls->tp_as_buffer, int, -1, (Object self, Py_buffer *a, int b), (self, a, b))

#define NUMBER(slot, ...) slot##_number,
enum { SLOTS(NUMBER) SLOT_COUNT };

/* By a class's address, its own functions. They stay, since a new subclass may inherit a hook. */
static Object usual_functions, before_use;

static void **usual_of(PyTypeObject *cls) {
    Object key = PyLong_FromVoidPtr(cls), found = key ? PyDict_GetItem(usual_functions, key) : NULL;
    Py_XDECREF(key);
    return found ? (void **)PyBytes_AS_STRING(found) : NULL;
}

/* Return the function that a hook stands for, or NULL. */
static void *pass(Object self, int number, void *hook) {
    Object done = PyErr_Occurred() ? Py_NewRef(Py_None) : PyObject_CallOneArg(before_use, self);
    Py_XDECREF(done);
    for (PyTypeObject *cls = Py_TYPE(self); done != NULL && cls != NULL; cls = cls->tp_base) {
        void **usual = usual_of(cls);
        if (usual != NULL && usual[number] != hook) {
            return usual[number];
        }
    }
    return NULL;
}

#define HOOK(slot, table, Result, failure, parameters, arguments) \
    static Result slot##_hook parameters { \
        Result (*usual) parameters = pass(self, slot##_number, slot##_hook); \
        PyTypeObject *cls = Py_TYPE(self); /* It may have been trapped again meanwhile. */ \
        usual = usual || PyErr_Occurred() || !table ? usual : table->slot; \
        return usual ? usual arguments : failure; \
    }
SLOTS(HOOK)

static Object draw(Object module, Object args) {
    PyTypeObject *cls;
    Object function;
    if (!PyArg_ParseTuple(args, "O!O", &PyType_Type, &cls, &function)) {
        return NULL;
    }
#define READ(slot, table, ...) table ? (void *)table->slot : NULL,
    void *usual[] = {SLOTS(READ)};
    Object entry = Py_BuildValue("{NN}", PyLong_FromVoidPtr(cls),
                                 PyBytes_FromStringAndSize((char *)usual, sizeof usual));
    int status = entry ? PyDict_Update(usual_functions, entry) : -1;
    Py_XDECREF(entry);
    if (status < 0) {
        return NULL;
    }
    Py_XSETREF(before_use, Py_NewRef(function));
#define REPLACE(slot, table, ...) \
    if (usual[slot##_number] != NULL) { \
        table->slot = slot##_hook; \
    }
    SLOTS(REPLACE)
    PyType_Modified(cls);
    Py_RETURN_NONE;
}

static Object lift(Object module, Object given) {
    PyTypeObject *cls = (PyTypeObject *)given;
    void **usual = usual_of(cls);
#define RESTORE(slot, table, ...) \
    if (usual != NULL && usual[slot##_number] != NULL && usual[slot##_number] != slot##_hook) { \
        table->slot = usual[slot##_number]; \
    }
    SLOTS(RESTORE)
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {{"draw", draw, METH_VARARGS}, {"lift", lift, METH_O}, {NULL}};

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "tessel.objects.renaming._curtain", NULL, -1, functions,
};

PyMODINIT_FUNC PyInit__curtain(void) {
    return (usual_functions = PyDict_New()) ? PyModule_Create(&definition) : NULL;
}
