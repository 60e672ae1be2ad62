/* For a closure that is written in C: a callable that Python builds from named *parts*.
 *
 * A module defines `EACH_PART` and `EACH_ATTRIBUTE`, a struct with those and `call`, and then uses
 * `DEFINE_TYPE`. It includes `_attributes.h` first.
 */
#define DECLARE_PART(name) PyObject *name;
#define DECLARE_ATTRIBUTE(name) Attribute name;

/* The spare first item lets a bound method put its object there. */
#define CALL(function, ...)                                                                        \
    PyObject_Vectorcall(function, (PyObject *[]){NULL, __VA_ARGS__} + 1,                           \
                        sizeof((PyObject *[]){__VA_ARGS__}) / sizeof(PyObject *) |                 \
                            PY_VECTORCALL_ARGUMENTS_OFFSET,                                        \
                        NULL)
#define CALL0(function)                                                                            \
    PyObject_Vectorcall(function, (PyObject *[]){NULL} + 1, PY_VECTORCALL_ARGUMENTS_OFFSET, NULL)

/* Make a call whether or not an exception is on its way. One of its own takes that one's place. */
#define FINALLY(call)                                                                              \
    do {                                                                                           \
        PyObject *kind, *error, *traceback;                                                        \
        PyErr_Fetch(&kind, &error, &traceback);                                                    \
        if (!went_well(call)) {                                                                    \
            Py_XDECREF(kind);                                                                      \
            Py_XDECREF(error);                                                                     \
            Py_XDECREF(traceback);                                                                 \
        } else if (kind != NULL) {                                                                 \
            PyErr_Restore(kind, error, traceback);                                                 \
        }                                                                                          \
    } while (0)

/* These four give up a call's result. With an exception, the first three return 0. */
static inline int went_well(PyObject *result) {
    Py_XDECREF(result);
    return result != NULL;
}

static inline int is_yes(PyObject *result) {
    int answer = result == Py_True;
    Py_XDECREF(result);
    return answer;
}

static inline int is_no(PyObject *result) {
    int answer = result != NULL && is_false(result) > 0;
    Py_XDECREF(result);
    return answer;
}

static inline Py_ssize_t as_number(PyObject *result) {
    Py_ssize_t number = result ? PyLong_AsSsize_t(result) : -1;
    Py_XDECREF(result);
    return number;
}

static inline PyObject *take_part(PyObject *parts, const char *name) {
    PyObject *part = parts ? PyDict_GetItemString(parts, name) : NULL;
    return part ? Py_NewRef(part) : PyErr_Format(PyExc_TypeError, "the part %s is missing", name);
}

#define TAKE_PART(name) && (self->name = take_part(parts, #name))
#define NAME_ATTRIBUTE(field) && (self->field.name = PyUnicode_InternFromString(#field))
#define VISIT_PART(name) Py_VISIT(self->name);
#define CLEAR_PART(name) Py_CLEAR(self->name);
#define CLEAR_ATTRIBUTE(field) Py_CLEAR(self->field.name);

/* It has no `tp_clear`, so no part is ever missing. Any cycle goes through one that can be cleared. */
#define DEFINE_TYPE(Struct, full_name, function)                                                   \
    static PyObject *make(PyTypeObject *cls, PyObject *args, PyObject *parts) {                    \
        Struct *self = (Struct *)cls->tp_alloc(cls, 0);                                            \
        if (!(self EACH_PART(TAKE_PART) EACH_ATTRIBUTE(NAME_ATTRIBUTE))) {                         \
            Py_XDECREF(self);                                                                      \
            return NULL;                                                                           \
        }                                                                                          \
        self->call = function;                                                                     \
        return (PyObject *)self;                                                                   \
    }                                                                                              \
    static int traverse(Struct *self, visitproc visit, void *arg) {                                \
        EACH_PART(VISIT_PART)                                                                      \
        return 0;                                                                                  \
    }                                                                                              \
    static void dealloc(Struct *self) {                                                            \
        PyObject_GC_UnTrack(self);                                                                 \
        EACH_PART(CLEAR_PART)                                                                      \
        EACH_ATTRIBUTE(CLEAR_ATTRIBUTE)                                                            \
        Py_TYPE(self)->tp_free(self);                                                              \
    }                                                                                              \
    static PyTypeObject Struct##Type = {                                                           \
        PyVarObject_HEAD_INIT(NULL, 0).tp_name = full_name,                                        \
        .tp_basicsize = sizeof(Struct),                                                            \
        .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_HAVE_GC | Py_TPFLAGS_HAVE_VECTORCALL,          \
        .tp_vectorcall_offset = offsetof(Struct, call),                                            \
        .tp_call = PyVectorcall_Call,                                                              \
        .tp_new = make,                                                                            \
        .tp_traverse = (traverseproc)traverse,                                                     \
        .tp_dealloc = (destructor)dealloc,                                                         \
    };
