/* A quicker way to the bytes that `marshal` gives for a tree.
 *
 * `marshal` spends most of its time on an audit event, on growing its buffer and on copying strings.
 * The commonest types are written here instead, on the stack for as long as they fit.
 */
#include <Python.h>
#include <marshal.h>

#define MARSHAL_VERSION 2
#define MAX_DEPTH 32

typedef struct {
    char *bytes;
    size_t size, capacity, limit;
    int is_too_long;
    char first[4096];
} Buffer;

static int grow(Buffer *out, size_t needed) {
    if (needed > out->limit) {
        out->is_too_long = 1;
        return 0;
    }
    size_t capacity = Py_MIN(Py_MAX(needed, 2 * out->capacity), out->limit);
    int is_first = out->bytes == out->first;
    char *bytes = PyMem_Realloc(is_first ? NULL : out->bytes, capacity);
    if (bytes == NULL) {
        return 0;
    }
    out->bytes = is_first ? memcpy(bytes, out->first, out->size) : bytes;
    out->capacity = capacity;
    return 1;
}

/* This and the like return 0 to give up. */
static inline int put(Buffer *out, const void *bytes, size_t size) {
    if (size > out->capacity - out->size && !grow(out, out->size + size)) {
        return 0;
    }
    memcpy(out->bytes + out->size, bytes, size);
    out->size += size;
    return 1;
}

static int put_head(Buffer *out, char tag, long long number) {
    char head[] = {tag, number, number >> 8, number >> 16, number >> 24};
    return number == (int32_t)number && put(out, head, sizeof head);
}

static int put_text(Buffer *out, char tag, const void *bytes, Py_ssize_t size) {
    return put_head(out, tag, size) && put(out, bytes, size);
}

static int put_tree(Buffer *out, PyObject *tree, int depth) {
    if (PyLong_CheckExact(tree)) {
        int overflow;
        long long number = PyLong_AsLongLongAndOverflow(tree, &overflow);
        return !overflow && put_head(out, 'i', number);
    }
    if (tree == Py_None || PyBool_Check(tree)) {
        return put(out, tree == Py_None ? "N" : tree == Py_True ? "T" : "F", 1);
    }
    if (PyUnicode_CheckExact(tree) && PyUnicode_IS_COMPACT_ASCII(tree)) {
        return put_text(out, 'u', PyUnicode_DATA(tree), PyUnicode_GET_LENGTH(tree));
    }
    if (PyBytes_CheckExact(tree)) {
        return put_text(out, 's', PyBytes_AS_STRING(tree), PyBytes_GET_SIZE(tree));
    }
    if (PyFloat_CheckExact(tree)) {
        char bytes[9] = "g";
        return PyFloat_Pack8(PyFloat_AS_DOUBLE(tree), bytes + 1, 1) == 0 && put(out, bytes, 9);
    }
    if (depth < MAX_DEPTH && (PyList_CheckExact(tree) || PyTuple_CheckExact(tree))) {
        Py_ssize_t count = PySequence_Fast_GET_SIZE(tree);
        int fits = put_head(out, PyList_CheckExact(tree) ? '[' : '(', count);
        for (Py_ssize_t at = 0; fits && at < count; at++) {
            fits = put_tree(out, PySequence_Fast_GET_ITEM(tree, at), depth + 1);
        }
        return fits;
    }
    if (depth < MAX_DEPTH && PyDict_CheckExact(tree)) {
        PyObject *key, *item;
        int fits = put(out, "{", 1);
        for (Py_ssize_t at = 0; fits && PyDict_Next(tree, &at, &key, &item);) {
            fits = put_tree(out, key, depth + 1) && put_tree(out, item, depth + 1);
        }
        return fits && put(out, "0", 1);
    }
    return 0;
}

/* Return None if it takes more than `limit` bytes. Any error is `marshal`'s own. */
static PyObject *write_within(PyObject *tree, size_t limit) {
    Buffer out;
    out.bytes = out.first;
    out.size = out.is_too_long = 0;
    out.limit = limit;
    out.capacity = Py_MIN(limit, sizeof out.first);
    int is_written = put_tree(&out, tree, 0);
    PyObject *data = is_written ? PyBytes_FromStringAndSize(out.bytes, out.size) : NULL;
    if (out.bytes != out.first) {
        PyMem_Free(out.bytes);
    }
    if (is_written || out.is_too_long) {
        return is_written ? data : Py_NewRef(Py_None);
    }
    data = PyMarshal_WriteObjectToString(tree, MARSHAL_VERSION);
    if (data != NULL && (size_t)PyBytes_GET_SIZE(data) > limit) {
        Py_SETREF(data, Py_NewRef(Py_None));
    }
    return data;
}

/* A huge tree is left to `marshal`, which needs no second copy of its bytes. */
static PyObject *dumps(PyObject *module, PyObject *tree) {
    PyObject *data = write_within(tree, 1 << 24);
    if (data == Py_None) {
        Py_SETREF(data, PyMarshal_WriteObjectToString(tree, MARSHAL_VERSION));
    }
    return data;
}

static PyObject *dumps_within(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    if (count != 2) {
        return PyErr_Format(PyExc_TypeError, "expected a tree and a size");
    }
    size_t limit = PyLong_AsSize_t(args[1]);
    return limit == (size_t)-1 && PyErr_Occurred() ? NULL : write_within(args[0], limit);
}

static PyMethodDef functions[] = {
    {"dumps", dumps, METH_O},
    {"dumps_within", (PyCFunction)dumps_within, METH_FASTCALL},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tessel.values._marshal", NULL, -1,
                                 functions};

PyMODINIT_FUNC PyInit__marshal(void) { return PyModule_Create(&definition); }
