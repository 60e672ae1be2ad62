/* What several compiled modules need. */
#include <Python.h>

static inline PyObject *import_from(const char *module_name, const char *name) {
    PyObject *module = PyImport_ImportModule(module_name);
    PyObject *value = module ? PyObject_GetAttrString(module, name) : NULL;
    Py_XDECREF(module);
    return value;
}

/* Return a number that any change to the dict changes, or 0 if it has none. */
static inline uint64_t dict_version(PyObject *table) {
#if PY_VERSION_HEX < 0x030E0000
#pragma GCC diagnostic ignored "-Wdeprecated-declarations"
    /* An instance's attributes may be stored without going through its dict. */
    return ((PyDictObject *)table)->ma_values ? 0 : ((PyDictObject *)table)->ma_version_tag;
#else
    return 0;
#endif
}
