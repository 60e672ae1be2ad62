/* Hearing of what shows or changes which attributes an object has. See `_openings.pyi`. */
#include <Python.h>
#include <link.h>

#include "../cpython/_internals.h"

static PyObject *watched, *listener, *attrname;
static PyCFunction usual_reduce;
static descrgetfunc usual_get;

static int tell(PyObject *owner) {
    if (PySet_GET_SIZE(watched) == 0) {
        return 0;
    }
    PyObject *key = PyLong_FromVoidPtr(owner);
    int is_watched = key ? PySet_Contains(watched, key) : -1;
    Py_XDECREF(key);
    if (is_watched <= 0) {
        return is_watched;
    }
    PyObject *result = PyObject_CallOneArg(listener, owner);
    Py_XDECREF(result);
    return result ? 0 : -1;
}

static PyObject *get_dict(PyObject *owner, void *usual) {
    return tell(owner) < 0 ? NULL : get_as_usual(owner, usual);
}

static int set_dict(PyObject *owner, PyObject *names, void *usual) {
    return tell(owner) < 0 ? -1 : set_as_usual(owner, names, usual);
}

static PyObject *reduce(PyObject *owner, PyObject *protocol) {
    return tell(owner) < 0 ? NULL : usual_reduce(owner, protocol);
}

/* Python asks a descriptor that has a setter before it looks in the object. */
static PyObject *get_property(PyObject *property, PyObject *owner, PyObject *cls) {
    if (owner == NULL || Py_TYPE(owner)->tp_dictoffset == 0) {
        return usual_get(property, owner, cls);
    }
    PyObject *name = PyObject_GetAttr(property, attrname);
    PyObject *names = name ? PyObject_GenericGetDict(owner, NULL) : NULL;
    PyObject *value = names ? Py_XNewRef(PyDict_GetItemWithError(names, name)) : NULL;
    Py_XDECREF(name);
    Py_XDECREF(names);
    return value || PyErr_Occurred() ? value : usual_get(property, owner, cls);
}

static int set_property(PyObject *property, PyObject *owner, PyObject *value) {
    PyObject *name = value == NULL && tell(owner) < 0 ? NULL : PyObject_GetAttr(property, attrname);
    PyObject *names = name ? PyObject_GenericGetDict(owner, NULL) : NULL;
    int status = !names ? -1 : value ? PyDict_SetItem(names, name, value) : PyDict_DelItem(names, name);
    if (names != NULL && status < 0 && PyErr_ExceptionMatches(PyExc_KeyError)) {
        PyErr_Format(PyExc_AttributeError, "'%.100s' object has no attribute '%S'", Py_TYPE(owner)->tp_name, name);
    }
    Py_XDECREF(name);
    Py_XDECREF(names);
    return status;
}

static PyObject *listen_to(PyObject *module, PyObject *args) {
    PyObject *function, *one, *other;
    if (!PyArg_ParseTuple(args, "OOO", &function, &one, &other) ||
        intercept_attribute(one, "__dict__", get_dict, set_dict) < 0 ||
        intercept_attribute(other, "__dict__", get_dict, set_dict) < 0) {
        return NULL;
    }
    listener = Py_NewRef(function);
    PyMethodDef *method = PyBaseObject_Type.tp_methods;
    while (strcmp(method->ml_name, "__reduce_ex__") != 0) {
        method++;
    }
    usual_reduce = method->ml_meth;
    method->ml_meth = reduce;
    Py_RETURN_NONE;
}

static PyObject *watch_deletions(PyObject *module, PyObject *kind) {
    PyTypeObject *cls = (PyTypeObject *)kind;
    if (cls->tp_descr_set == NULL) {
        usual_get = cls->tp_descr_get; /* All classes that are written in Python have the same. */
        cls->tp_descr_get = get_property;
        cls->tp_descr_set = set_property;
    }
    Py_RETURN_NONE;
}

static PyObject *generic_get_dict(PyObject *owner, void *context) {
    return tell(owner) < 0 ? NULL : PyObject_GenericGetDict(owner, context);
}

static int generic_set_dict(PyObject *owner, PyObject *names, void *context) {
    return tell(owner) < 0 ? -1 : PyObject_GenericSetDict(owner, names, context);
}

static PyObject **get_dict_pointer(PyObject *owner) {
    if (!PyErr_Occurred() && tell(owner) < 0) {
        PyErr_WriteUnraisable(NULL); /* Its callers expect no error. */
    }
    return _PyObject_GetDictPtr(owner);
}

static uintptr_t hook_named(const char *name) {
    return !strcmp(name, "PyObject_GenericGetDict")   ? (uintptr_t)generic_get_dict
           : !strcmp(name, "PyObject_GenericSetDict") ? (uintptr_t)generic_set_dict
           : !strcmp(name, "_PyObject_GetDictPtr")    ? (uintptr_t)get_dict_pointer
                                                      : 0;
}

static int add_slot(PyObject *slots, const void *slot, uintptr_t value) {
    PyObject *pair = Py_BuildValue("kk", (uintptr_t)slot, value);
    int status = pair ? PyList_Append(slots, pair) : -1;
    Py_XDECREF(pair);
    return status;
}

static const char *own_folder;

static int add_imports(struct dl_phdr_info *library, size_t size, void *slots) {
    if (!strncmp(library->dlpi_name, own_folder, strlen(own_folder))) {
        return 0;
    }
    uintptr_t base = library->dlpi_addr, tags[DT_JMPREL + 1] = {0};
    for (const Elf64_Phdr *part = library->dlpi_phdr; part < library->dlpi_phdr + library->dlpi_phnum; part++) {
        const Elf64_Dyn *entry = (void *)(base + part->p_vaddr);
        for (; part->p_type == PT_DYNAMIC && entry->d_tag != DT_NULL; entry++) {
            if (entry->d_tag <= DT_JMPREL) {
                tags[entry->d_tag] = entry->d_un.d_val;
            }
        }
    }
    uintptr_t shift = tags[DT_SYMTAB] < base ? base : 0; /* The loader leaves a read-only section as it is. */
    int tables[][2] = {{DT_RELA, DT_RELASZ}, {DT_JMPREL, DT_PLTRELSZ}};
    for (int at = 0; at < 2; at++) {
        const Elf64_Rela *each = (void *)(shift + tags[tables[at][0]]);
        for (size_t left = tags[tables[at][1]] / sizeof *each; left > 0; left--, each++) {
            const Elf64_Sym *symbol = (Elf64_Sym *)(shift + tags[DT_SYMTAB]) + ELF64_R_SYM(each->r_info);
            uintptr_t hook = hook_named((char *)(shift + tags[DT_STRTAB]) + symbol->st_name);
            if (hook && symbol->st_shndx == SHN_UNDEF && add_slot(slots, (void *)(base + each->r_offset), hook) < 0) {
                return -1;
            }
        }
    }
    return 0;
}

static PyObject *redirections(PyObject *module, PyObject *folder) {
    if (!(own_folder = PyBytes_AsString(folder))) {
        return NULL;
    }
    void *usual[] = {PyObject_GenericGetDict, PyObject_GenericSetDict, _PyObject_GetDictPtr};
    PyObject *slots = PyList_New(0), *hooks = PyList_New(0);
    int status = slots && hooks ? dl_iterate_phdr(add_imports, slots) : -1;
    for (size_t at = 0; status == 0 && at < Py_ARRAY_LENGTH(usual); at++) {
        Dl_info found;
        Elf64_Sym *symbol = NULL;
        if (dladdr1(usual[at], &found, (void **)&symbol, RTLD_DL_SYMENT) && symbol) {
            uintptr_t hook = hook_named(found.dli_sname);
            uintptr_t value = symbol->st_value + hook - (uintptr_t)usual[at];
            status = hook && (add_slot(hooks, usual[at], hook) || add_slot(slots, &symbol->st_value, value));
        }
    }
    PyObject *both = status ? NULL : PyTuple_Pack(2, slots, hooks);
    Py_XDECREF(slots);
    Py_XDECREF(hooks);
    return both;
}

/* The collector gives out dicts too. Only `get_referents` says whose. */
static int audit(const char *event, PyObject *arguments, void *interpreter) {
    if (strncmp(event, "gc.get_", 7) != 0 || !Py_IsInitialized() || PyInterpreterState_Get() != interpreter ||
        PySet_GET_SIZE(watched) == 0) {
        return 0;
    }
    int is_given = !strcmp(event, "gc.get_referents");
    PyObject *items = PySequence_List(is_given ? PyTuple_GET_ITEM(arguments, 0) : watched);
    int status = items ? 0 : -1;
    for (Py_ssize_t at = 0; status == 0 && at < PyList_GET_SIZE(items); at++) {
        PyObject *item = PyList_GET_ITEM(items, at);
        status = is_given ? tell(item) : PySet_Contains(watched, item) > 0 ? tell(PyLong_AsVoidPtr(item)) : 0;
    }
    Py_XDECREF(items);
    return status;
}

static PyObject *watch_collector(PyObject *module, PyObject *ignored) {
    return PySys_AddAuditHook(audit, PyInterpreterState_Get()) < 0 ? NULL : Py_NewRef(Py_None);
}

static PyObject *dict_of(PyObject *module, PyObject *owner) { return PyObject_GenericGetDict(owner, NULL); }

static PyMethodDef functions[] = {
    {"listen", listen_to, METH_VARARGS},
    {"watch_deletions", watch_deletions, METH_O},
    {"redirections", redirections, METH_O},
    {"watch_collector", watch_collector, METH_NOARGS},
    {"dict_of", dict_of, METH_O},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tessel.values._openings", NULL, -1, functions};

PyMODINIT_FUNC PyInit__openings(void) {
    watched = PySet_New(NULL);
    attrname = PyUnicode_InternFromString("attrname");
    PyObject *module = watched && attrname ? PyModule_Create(&definition) : NULL;
    if (module != NULL && PyModule_AddObjectRef(module, "watched", watched) < 0) {
        Py_CLEAR(module);
    }
    return module;
}
