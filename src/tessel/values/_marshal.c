/* A quicker way to the bytes that `marshal` gives for a small tree.
 *
 * For a usual call, `marshal` spends most of its time on an audit event, on growing its buffer and
 * on copying strings. A tree of the commonest types that fits on the stack is written here instead.
 */
#include <Python.h>
#include <marshal.h>

#define MARSHAL_VERSION 2
#define MAX_DEPTH 32

typedef struct {
    char bytes[2048];
    size_t size;
} Buffer;

/* This and the like return 0 to give up. */
static int put(Buffer *out, const void *bytes, size_t size) {
    if (size > sizeof out->bytes - out->size) {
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

static PyObject *dumps(PyObject *module, PyObject *tree) {
    Buffer out;
    out.size = 0;
    return put_tree(&out, tree, 0) ? PyBytes_FromStringAndSize(out.bytes, out.size)
                                   : PyMarshal_WriteObjectToString(tree, MARSHAL_VERSION);
}

static PyObject *dumps_if_small(PyObject *module, PyObject *tree) {
    Buffer out;
    out.size = 0;
    return put_tree(&out, tree, 0) ? PyBytes_FromStringAndSize(out.bytes, out.size)
                                   : Py_NewRef(Py_None);
}

static PyMethodDef functions[] = {
    {"dumps", dumps, METH_O},
    {"dumps_if_small", dumps_if_small, METH_O},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tessel.values._marshal", NULL, -1,
                                 functions};

PyMODINIT_FUNC PyInit__marshal(void) { return PyModule_Create(&definition); }
