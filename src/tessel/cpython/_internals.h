/* What several compiled modules know of NumPy's and Python's insides. */
#include <Python.h>

/* The start of NumPy's `PyArrayObject`, which `native.self_test_arrays` checks. */
typedef struct {
    PyObject_HEAD
    char *data;
    int dimensions;
    Py_ssize_t *shape, *strides;
    PyObject *base, *dtype;
    int flags;
} Array;

/* And of its `PyArray_Descr`, from NumPy 2.0 on. */
typedef struct {
    PyObject_HEAD
    PyTypeObject *scalar;
    char kind, letter, byte_order, unused;
    int number;
    uint64_t flags;
    Py_ssize_t item_bytes;
} Dtype;

enum { OWNS_DATA = 0x4, WRITEABLE = 0x400 };

static inline PyObject *get_as_usual(PyObject *owner, PyGetSetDef *usual) {
    return usual->get(owner, usual->closure);
}

static inline int set_as_usual(PyObject *owner, PyObject *value, void *usual) {
    return ((PyGetSetDef *)usual)->set(owner, value, ((PyGetSetDef *)usual)->closure);
}

/* Give a compiled attribute other functions, whose last argument is its old definition. */
static inline int intercept_attribute(PyObject *cls, const char *name, getter get, setter set) {
    PyObject *names = PyObject_GetAttrString(cls, "__dict__");
    PyObject *attribute = names ? PyMapping_GetItemString(names, name) : NULL;
    Py_XDECREF(names);
    Py_XDECREF(attribute); /* The class has it too. */
    if (attribute == NULL || !Py_IS_TYPE(attribute, &PyGetSetDescr_Type)) {
        PyErr_Format(PyExc_RuntimeError, "Tessel does not know this version of %R", cls);
        return -1;
    }
    PyGetSetDef *definition = ((PyGetSetDescrObject *)attribute)->d_getset;
    if (definition->get == get) { /* Classes may share one. */
        return 0;
    }
    PyGetSetDef *usual = PyMem_RawMalloc(sizeof(PyGetSetDef));
    if (usual == NULL) {
        PyErr_NoMemory();
        return -1;
    }
    *usual = *definition;
    definition->get = get;
    definition->set = !usual->set ? NULL : set ? set : set_as_usual;
    definition->closure = usual;
    return 0;
}

typedef PyObject *(*FastMethod)(PyObject *, PyObject *const *, Py_ssize_t, PyObject *);

/* Give one of a class's or module's compiled functions other code. Return the old, or NULL. */
static inline FastMethod intercept_method(PyMethodDef *definition, const char *name, FastMethod code) {
    while (definition->ml_name != NULL && strcmp(definition->ml_name, name) != 0) {
        definition++;
    }
    if (definition->ml_flags != (METH_FASTCALL | METH_KEYWORDS)) {
        PyErr_Format(PyExc_RuntimeError, "Tessel does not know this version of %s", name);
        return NULL;
    }
    FastMethod usual = (FastMethod)(void (*)(void))definition->ml_meth;
    definition->ml_meth = (PyCFunction)(void (*)(void))code;
    return usual;
}
