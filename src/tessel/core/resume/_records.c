/* The loops that each record of a ledger pays for. `_records.pyi` says what each does. */
#include "../_columns.h"

#define INT(column, row) (*(int32_t *)cell(column, row, 4))
#define LONG(column, row) (*(int64_t *)cell(column, row, 8))

static PyObject *column_type;

static int to_column(PyObject *given, Column **column, const char *codes) {
    *column = (Column *)given;
    int fits = (PyObject *)Py_TYPE(given) == column_type && strchr(codes, (*column)->code);
    return fits || PyErr_Format(PyExc_TypeError, "expected a column of type %s", codes) != NULL;
}

static int ints(PyObject *given, void *column) { return to_column(given, column, "i"); }
static int longs(PyObject *given, void *column) { return to_column(given, column, "qQ"); }

typedef struct {
    int32_t ticket, record;
} Owner;

static int compare_owners(const void *one, const void *other) {
    return (((Owner *)one)->ticket > ((Owner *)other)->ticket) -
           (((Owner *)one)->ticket < ((Owner *)other)->ticket);
}

/* Return a version's row of results. The owners are in order of ticket. */
static int64_t row_of(int32_t version, Owner *owners, Py_ssize_t count, Column *first) {
    while (count > 1) {
        Py_ssize_t half = count / 2;
        owners += owners[half].ticket <= version ? half : 0;
        count -= half;
    }
    if (count && owners->ticket <= version) {
        int64_t row = (int64_t)INT(first, owners->record) + version - owners->ticket;
        if (row < INT(first, owners->record + 1)) {
            return row;
        }
    }
    PyErr_Format(PyExc_KeyError, "no task of the batch has version %d", version);
    return -1;
}

static PyObject *store(PyObject *module, PyObject *args) {
    PyObject *units, *tickets, *records, *stored;
    Column *first, *extent, *start, *size, *checksum;
    if (!PyArg_ParseTuple(args, "O!O!O!O&(O&O&O&O&)", &PyList_Type, &units, &PyList_Type, &tickets,
                          &PyList_Type, &records, ints, &first, ints, &extent, ints, &start, longs,
                          &size, longs, &checksum)) {
        return NULL;
    }
    Py_ssize_t count = Py_MIN(PyList_GET_SIZE(tickets), PyList_GET_SIZE(records));
    Owner *owners = PyMem_New(Owner, count + 1);
    if (owners == NULL) {
        return PyErr_NoMemory();
    }
    for (Py_ssize_t at = 0; at < count; at++) {
        owners[at] = (Owner){ITEM(tickets, at), ITEM(records, at)};
    }
    qsort(owners, count, sizeof(Owner), compare_owners);
    EACH_ITEM(unit, units) {
        int first_extent;
        if (!is_row(PyList_GET_ITEM(units, unit), 2) ||
            !PyArg_ParseTuple(PyList_GET_ITEM(units, unit), "iO!", &first_extent, &PyList_Type,
                              &stored)) {
            break;
        }
        EACH_ITEM(at, stored) {
            PyObject *entry = PyList_GET_ITEM(stored, at);
            if (is_row(entry, 5)) {
                int64_t row = row_of(number_of(PyTuple_GET_ITEM(entry, 0)), owners, count, first);
                INT(extent, row) = first_extent + number_of(PyTuple_GET_ITEM(entry, 1));
                INT(start, row) = number_of(PyTuple_GET_ITEM(entry, 2));
                LONG(size, row) = PyLong_AsLong(PyTuple_GET_ITEM(entry, 3));
                LONG(checksum, row) = PyLong_AsUnsignedLong(PyTuple_GET_ITEM(entry, 4));
            }
        }
    }
    PyMem_Free(owners);
    return checked(Py_NewRef(Py_None));
}

static PyObject *count_holders(PyObject *module, PyObject *args) {
    Column *extent, *references;
    Py_ssize_t end;
    int freed;
    if (!PyArg_ParseTuple(args, "O&nO&i", ints, &extent, &end, ints, &references, &freed)) {
        return NULL;
    }
    for (Py_ssize_t row = 0; row < end; row++) {
        int32_t number = INT(extent, row);
        if (number && INT(references, number) == freed) {
            INT(extent, row) = 0;
        } else if (number) {
            INT(references, number)++;
        }
    }
    return checked(Py_NewRef(Py_None));
}

static PyObject *follow_their_inputs(PyObject *module, PyObject *args) {
    PyObject *records, *inputs;
    Column *batch, *producer, *record, *constant;
    if (!PyArg_ParseTuple(args, "O!O!O&O&O&O&", &PyList_Type, &records, &PyList_Type, &inputs, ints,
                          &batch, ints, &producer, ints, &record, longs, &constant)) {
        return NULL;
    }
    int do_all = 1;
    EACH_ITEM(reader, records) {
        PyObject *read = PyList_GetItem(inputs, reader);
        if (read == NULL || !is_list(read)) {
            break;
        }
        int32_t own = INT(batch, ITEM(records, reader));
        EACH_ITEM(at, read) {
            int32_t version = ITEM(read, at), maker = version > 0 ? INT(producer, version) : 0;
            do_all &= version <= 0 || LONG(constant, maker) || INT(batch, INT(record, maker)) <= own;
        }
    }
    return checked(PyBool_FromLong(do_all));
}

static PyMethodDef functions[] = {
    {"store", store, METH_VARARGS},
    {"count_holders", count_holders, METH_VARARGS},
    {"follow_their_inputs", follow_their_inputs, METH_VARARGS},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tessel.core.resume._records", NULL, -1,
                                 functions};

PyMODINIT_FUNC PyInit__records(void) {
    PyObject *columns = PyImport_ImportModule("tessel.core._columns");
    column_type = columns ? PyObject_GetAttrString(columns, "Column") : NULL;
    Py_XDECREF(columns);
    return column_type ? PyModule_Create(&definition) : NULL;
}
