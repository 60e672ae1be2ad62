/* What one of Python's files holds that it has not yet written.
 *
 * Python tells that only by flushing, and a task that reads the file would then find more than it
 * does line by line. These are the first fields of its two structures, from 3.11 to 3.14.
 */
#include <Python.h>

typedef struct {
    PyObject_HEAD
    PyObject *raw;
    int states[4];
    char is_finalizing;
    int checks_fast;
    off_t raw_place;
    char *bytes;
    off_t place, reading[2], start, end; /* In `bytes`. The end is -1 if there is nothing. */
} Binary;

typedef struct {
    PyObject_HEAD
    int states[2];
    Py_ssize_t chunk_size;
    void *codecs[7];
    char settings[9];
    void *encode;
    char is_at_start;
    PyObject *decoded;
    Py_ssize_t decoded_used;
    PyObject *pending; /* Bytes, an ASCII string, a list of those, or NULL. */
    Py_ssize_t pending_size;
} Text;

static PyObject *in_binary(PyObject *module, PyObject *file) {
    const Binary *binary = (Binary *)file;
    if (!binary->bytes || binary->end <= binary->start) {
        return PyBytes_FromString("");
    }
    if (binary->place != binary->end) {
        Py_RETURN_NONE;
    }
    return PyBytes_FromStringAndSize(binary->bytes + binary->start, binary->end - binary->start);
}

static PyObject *in_text(PyObject *module, PyObject *file) {
    const Text *text = (Text *)file;
    if (!text->pending) {
        return PyBytes_FromString("");
    }
    int is_list = PyList_Check(text->pending);
    PyObject *whole = PyBytes_FromStringAndSize(NULL, text->pending_size);
    char *end = whole ? PyBytes_AS_STRING(whole) : NULL;
    for (Py_ssize_t at = 0; whole && at < (is_list ? PyList_GET_SIZE(text->pending) : 1); at++) {
        PyObject *part = is_list ? PyList_GET_ITEM(text->pending, at) : text->pending;
        end = PyBytes_Check(part) ? mempcpy(end, PyBytes_AS_STRING(part), PyBytes_GET_SIZE(part))
                                  : mempcpy(end, PyUnicode_DATA(part), PyUnicode_GET_LENGTH(part));
    }
    return whole;
}

static PyMethodDef functions[] = {
    {"in_binary", in_binary, METH_O}, {"in_text", in_text, METH_O}, {NULL}};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_buffers", NULL, -1, functions};

PyMODINIT_FUNC PyInit__buffers(void) { return PyModule_Create(&definition); }
