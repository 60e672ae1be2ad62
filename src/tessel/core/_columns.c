/* A column of whole numbers in a buffer. See `columns`, and `_columns.pyi` for the interface.
 *
 * The master touches about a hundred cells for each task, and a memory view works out its format
 * anew for each. This does single cells and lists of them, and leaves all else to such a view.
 */
#include "_columns.h"

static PyTypeObject ColumnType;

static int check_rows(Column *self, Py_ssize_t first, Py_ssize_t count) {
    if (first >= 0 && count >= 0 && first <= self->count - count) {
        return 0;
    }
    if (!PyErr_Occurred()) {
        PyErr_SetString(PyExc_IndexError, "row out of bounds");
    }
    return -1;
}

static PyObject *load(Column *self, Py_ssize_t row) {
    if (check_rows(self, row, 1) < 0) {
        return NULL;
    }
    switch (self->code) {
    case 'i':
        return PyLong_FromLong(((int32_t *)self->cells)[row]);
    case 'B':
        return PyLong_FromLong(((uint8_t *)self->cells)[row]);
    case 'q':
        return PyLong_FromLongLong(((int64_t *)self->cells)[row]);
    default:
        return PyLong_FromUnsignedLongLong(((uint64_t *)self->cells)[row]);
    }
}

static int store(Column *self, Py_ssize_t row, PyObject *value) {
    int64_t number =
        self->code == 'Q' ? (int64_t)PyLong_AsUnsignedLong(value) : PyLong_AsLong(value);
    if ((number == -1 && PyErr_Occurred()) || check_rows(self, row, 1) < 0) {
        return -1;
    }
    if (self->code == 'i' && number == (int32_t)number) {
        ((int32_t *)self->cells)[row] = number;
    } else if (self->code == 'B' && number == (uint8_t)number) {
        ((uint8_t *)self->cells)[row] = number;
    } else if (self->code == 'q' || self->code == 'Q') {
        ((int64_t *)self->cells)[row] = number;
    } else {
        PyErr_Format(PyExc_OverflowError, "%R does not fit a column of type %c", value, self->code);
        return -1;
    }
    return 0;
}

static PyObject *get_item(Column *self, PyObject *key) {
    return PyLong_Check(key) ? load(self, PyLong_AsSsize_t(key))
                             : PyObject_GetItem(self->view, key);
}

static int set_item(Column *self, PyObject *key, PyObject *value) {
    if (value == NULL) {
        return PyObject_DelItem(self->view, key);
    }
    return PyLong_Check(key) ? store(self, PyLong_AsSsize_t(key), value)
                             : PyObject_SetItem(self->view, key, value);
}

/* Fill a place in a new list, or give the list up if the item could not be made. */
static PyObject *with_item(PyObject *list, Py_ssize_t at, PyObject *item) {
    if (item == NULL) {
        Py_DECREF(list);
        return NULL;
    }
    PyList_SET_ITEM(list, at, item);
    return list;
}

static PyObject *load_run(Column *self, Py_ssize_t first, Py_ssize_t count) {
    PyObject *cells = check_rows(self, first, count) < 0 ? NULL : PyList_New(count);
    for (Py_ssize_t at = 0; cells != NULL && at < count; at++) {
        cells = with_item(cells, at, load(self, first + at));
    }
    return cells;
}

static Py_ssize_t load_number(Column *self, Py_ssize_t row) {
    if (check_rows(self, row, 1) < 0) {
        return -1;
    }
    return self->code == 'i'   ? ((int32_t *)self->cells)[row]
           : self->code == 'B' ? ((uint8_t *)self->cells)[row]
                               : ((int64_t *)self->cells)[row];
}

static PyObject *load_span(Column *self, Column *starts, Py_ssize_t row) {
    Py_ssize_t first = load_number(starts, row);
    Py_ssize_t count = first < 0 ? -1 : load_number(starts, row + 1) - first;
    if (self->code != 'B') {
        return load_run(self, first, count);
    }
    int is_inside = check_rows(self, first, count) == 0;
    return is_inside ? PyBytes_FromStringAndSize((char *)self->cells + first, count) : NULL;
}

/* Return the cell of each row, or with `starts`, its span. */
static PyObject *load_each(Column *self, Column *starts, PyObject *given, Py_ssize_t shift) {
    PyObject *rows = PySequence_Tuple(given);
    PyObject *found = rows ? PyList_New(PyTuple_GET_SIZE(rows)) : NULL;
    for (Py_ssize_t at = 0; found != NULL && at < PyTuple_GET_SIZE(rows); at++) {
        Py_ssize_t row = PyLong_AsSsize_t(PyTuple_GET_ITEM(rows, at));
        row = row < 0 ? row : row + shift;
        found = with_item(found, at, starts ? load_span(self, starts, row) : load(self, row));
    }
    Py_XDECREF(rows);
    return found;
}

static PyObject *gather(PyObject *module, PyObject *args) {
    Column *column;
    PyObject *rows;
    Py_ssize_t shift = 0;
    int is_parsed = PyArg_ParseTuple(args, "O!O|n", &ColumnType, &column, &rows, &shift);
    return is_parsed ? load_each(column, NULL, rows, shift) : NULL;
}

static PyObject *spans(PyObject *module, PyObject *args) {
    Column *column, *starts;
    PyObject *rows;
    int is_parsed =
        PyArg_ParseTuple(args, "O!O!O", &ColumnType, &column, &ColumnType, &starts, &rows);
    return is_parsed ? load_each(column, starts, rows, 0) : NULL;
}

static PyObject *span_sum(PyObject *module, PyObject *args) {
    Column *starts;
    PyObject *rows;
    Py_ssize_t sum = 0;
    if (!PyArg_ParseTuple(args, "O!O!", &ColumnType, &starts, &PyList_Type, &rows)) {
        return NULL;
    }
    for (Py_ssize_t at = 0; at < PyList_GET_SIZE(rows); at++) {
        Py_ssize_t row = PyLong_AsSsize_t(PyList_GET_ITEM(rows, at));
        sum += load_number(starts, row + 1) - load_number(starts, row);
    }
    return PyErr_Occurred() ? NULL : PyLong_FromSsize_t(sum);
}

static PyObject *copy_spans(PyObject *module, PyObject *args) {
    Column *from, *from_starts, *to, *to_starts;
    PyObject *from_rows, *to_rows;
    if (!PyArg_ParseTuple(args, "(O!O!O!)(O!O!O!)", &ColumnType, &from, &ColumnType, &from_starts,
                          &PyList_Type, &from_rows, &ColumnType, &to, &ColumnType, &to_starts,
                          &PyList_Type, &to_rows)) {
        return NULL;
    }
    if (from->code != to->code || PyList_GET_SIZE(from_rows) != PyList_GET_SIZE(to_rows)) {
        return PyErr_Format(PyExc_ValueError, "expected one format, and as many rows");
    }
    size_t size = PyMemoryView_GET_BUFFER(to->view)->itemsize;
    for (Py_ssize_t at = 0; at < PyList_GET_SIZE(to_rows); at++) {
        Py_ssize_t row = PyLong_AsSsize_t(PyList_GET_ITEM(from_rows, at));
        Py_ssize_t to_row = PyLong_AsSsize_t(PyList_GET_ITEM(to_rows, at));
        Py_ssize_t first = load_number(from_starts, row), target = load_number(to_starts, to_row);
        Py_ssize_t count = load_number(from_starts, row + 1) - first;
        if (load_number(to_starts, to_row + 1) - target != count && !PyErr_Occurred()) {
            PyErr_SetString(PyExc_ValueError, "spans differ in length");
        }
        if (PyErr_Occurred() || check_rows(from, first, count) || check_rows(to, target, count)) {
            return NULL;
        }
        char *cells = from->cells, *to_cells = to->cells;
        memmove(to_cells + target * size, cells + first * size, count * size);
    }
    return Py_NewRef(Py_None);
}

static PyObject *write_run(PyObject *module, PyObject *args) {
    Column *column;
    PyObject *given, *values;
    Py_ssize_t first;
    if (!PyArg_ParseTuple(args, "O!nO", &ColumnType, &column, &first, &given) ||
        (values = PySequence_Tuple(given)) == NULL) {
        return NULL;
    }
    int status = 0;
    for (Py_ssize_t at = 0; status == 0 && at < PyTuple_GET_SIZE(values); at++) {
        status = store(column, first + at, PyTuple_GET_ITEM(values, at));
    }
    Py_DECREF(values);
    return status < 0 ? NULL : Py_NewRef(Py_None);
}

static PyObject *scatter(PyObject *module, PyObject *args) {
    Column *column;
    PyObject *given_rows, *given_values;
    if (!PyArg_ParseTuple(args, "O!OO", &ColumnType, &column, &given_rows, &given_values)) {
        return NULL;
    }
    PyObject *rows = PySequence_Tuple(given_rows);
    PyObject *values = rows ? PySequence_Tuple(given_values) : NULL;
    int status = values ? 0 : -1;
    for (Py_ssize_t at = 0; status == 0 && at < PyTuple_GET_SIZE(rows); at++) {
        PyObject *value = PyTuple_GetItem(values, at);
        status = value ? store(column, PyLong_AsSsize_t(PyTuple_GET_ITEM(rows, at)), value) : -1;
    }
    Py_XDECREF(rows);
    Py_XDECREF(values);
    return status < 0 ? NULL : Py_NewRef(Py_None);
}

static PyObject *column_span(Column *self, PyObject *const *args, Py_ssize_t count) {
    if (count != 2 || !Py_IS_TYPE(args[0], &ColumnType)) {
        return PyErr_Format(PyExc_TypeError, "expected a column of starts, and a row");
    }
    return load_span(self, (Column *)args[0], PyLong_AsSsize_t(args[1]));
}

static PyObject *column_move_to(Column *self, PyObject *buffer) {
    PyObject *bytes = PyMemoryView_FromObject(buffer);
    if (bytes == NULL) {
        return NULL;
    }
    PyObject *view = strchr("iBqQ", self->code) && !PyMemoryView_GET_BUFFER(bytes)->readonly
                         ? PyObject_CallMethod(bytes, "cast", "C", self->code)
                         : PyErr_Format(PyExc_ValueError, "expected a writable buffer of iBqQ");
    Py_DECREF(bytes);
    if (view == NULL) {
        return NULL;
    }
    Py_buffer *memory = PyMemoryView_GET_BUFFER(view);
    self->cells = memory->buf;
    self->count = memory->len / memory->itemsize;
    Py_XSETREF(self->view, view);
    return Py_NewRef(self);
}

static PyObject *column_new(PyTypeObject *cls, PyObject *args, PyObject *keywords) {
    PyObject *buffer;
    Column *self;
    int code;
    if (!PyArg_ParseTuple(args, "OC", &buffer, &code) ||
        !(self = (Column *)cls->tp_alloc(cls, 0))) {
        return NULL;
    }
    self->code = code;
    PyObject *moved = column_move_to(self, buffer);
    Py_DECREF(self);
    return moved;
}

static void column_dealloc(Column *self) {
    Py_XDECREF(self->view);
    Py_TYPE(self)->tp_free(self);
}

static PyObject *get_format(Column *self, void *unused) {
    return PyUnicode_FromOrdinal(self->code);
}

static PyMappingMethods mapping = {NULL, (binaryfunc)get_item, (objobjargproc)set_item};
static PyGetSetDef attributes[] = {{"format", (getter)get_format}, {NULL}};
static PyMethodDef methods[] = {
    {"span", (PyCFunction)column_span, METH_FASTCALL},
    {"move_to", (PyCFunction)column_move_to, METH_O},
    {NULL},
};

static PyTypeObject ColumnType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tessel.core._columns.Column",
    .tp_basicsize = sizeof(Column),
    .tp_new = column_new,
    .tp_dealloc = (destructor)column_dealloc,
    .tp_as_mapping = &mapping,
    .tp_getset = attributes,
    .tp_methods = methods,
};

static PyMethodDef functions[] = {
    {"gather", gather, METH_VARARGS},
    {"scatter", scatter, METH_VARARGS},
    {"spans", spans, METH_VARARGS},
    {"copy_spans", copy_spans, METH_VARARGS},
    {"span_sum", span_sum, METH_VARARGS},
    {"write", write_run, METH_VARARGS},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tessel.core._columns", NULL, -1,
                                 functions};

PyMODINIT_FUNC PyInit__columns(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module != NULL && PyModule_AddType(module, &ColumnType) < 0) {
        Py_CLEAR(module);
    }
    return module;
}
