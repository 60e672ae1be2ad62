/* A column of whole numbers in a buffer; see `_columns.c`. */
#include <Python.h>

typedef struct {
    PyObject_HEAD
    PyObject *view;
    void *cells;
    Py_ssize_t count;
    char code;
} Column;

/* A row that is out of bounds sets IndexError, and reads as 0. */
static inline void *cell(Column *column, int64_t row, size_t size) {
    static int64_t nowhere;
    if ((uint64_t)row < (uint64_t)column->count) {
        return (char *)column->cells + row * size;
    }
    if (!PyErr_Occurred()) {
        PyErr_SetString(PyExc_IndexError, "row out of bounds");
    }
    nowhere = 0;
    return &nowhere;
}

#define EACH_ITEM(at, list) \
    for (Py_ssize_t at = 0; at < PyList_GET_SIZE(list) && !PyErr_Occurred(); at++)

static inline int32_t number_of(PyObject *item) {
    long number = PyLong_AsLong(item);
    if (number != (int32_t)number) {
        PyErr_Format(PyExc_OverflowError, "%R does not fit a column of type i", item);
    }
    return number;
}

#define ITEM(list, at) number_of(PyList_GET_ITEM(list, at))

/* Return the result, unless anything has gone wrong on the way. */
static inline PyObject *checked(PyObject *result) {
    if (PyErr_Occurred()) {
        Py_CLEAR(result);
    }
    return result;
}

static inline int is_list(PyObject *given) {
    return PyList_Check(given) || PyErr_Format(PyExc_TypeError, "expected a list") != NULL;
}

static inline int is_row(PyObject *given, Py_ssize_t size) {
    int fits = PyTuple_Check(given) && PyTuple_GET_SIZE(given) == size;
    return fits || PyErr_Format(PyExc_TypeError, "expected a tuple of %zd", size) != NULL;
}
