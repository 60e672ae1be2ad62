/* A column of whole numbers in a buffer; see `_columns.c`. */
#include <Python.h>

typedef struct {
    PyObject_HEAD
    PyObject *view;
    void *cells;
    Py_ssize_t count;
    char code;
} Column;
