/* Hearing of each use of a `defaultdict` that depends on which keys it has; see `defaults`.
 *
 * The class gets methods of its own for those that it inherits from `dict`. Each tells the table's
 * listener, if it has one, and then does as before. So no table changes its type. Compiled libraries
 * can go round those methods, so they get stand-ins for the interpreter's readers of dicts.
 */
#include "../_common.h"

#define PROTECT(...) (mprotect((void *)__VA_ARGS__) ? -errno : 0)
#include "../_elf.h"

typedef struct {
    PyObject_HEAD
    PyObject *table;
} View; /* Of a dict's keys, values or items. */

static PyObject *listeners; /* By the id of a table, for as long as that lives. */
static PyObject *views;     /* The ids of the living views of tables, from Python 3.13. */
static PyObject *OUR_MODULES;
static PyTypeObject *Table;
static destructor free_table;

static PyObject *listener_of(PyObject *table) {
    PyObject *id = PyDict_GET_SIZE(listeners) ? PyLong_FromVoidPtr(table) : NULL;
    PyObject *listener = id ? PyDict_GetItem(listeners, id) : NULL;
    Py_XDECREF(id);
    return listener;
}

static int has_failed(PyObject *result) {
    Py_XDECREF(result);
    return result == NULL;
}

static int tell_of_listing(PyObject *table, PyObject *const *args, Py_ssize_t count) {
    PyObject *listener = listener_of(table);
    return listener && has_failed(PyObject_CallMethod(listener, "before_listing", "(O)", table));
}

/* Comparing keys can run any code, so the listener may be gone after it. */
static int is_watched_and_lacks(PyObject *table, PyObject *key) {
    return listener_of(table) && !PyDict_Contains(table, key) && listener_of(table);
}

static int tell_of_key(PyObject *table, PyObject *const *args, Py_ssize_t count) {
    if (!count || !is_watched_and_lacks(table, args[0])) {
        return PyErr_Occurred() != NULL;
    }
    return has_failed(PyObject_CallMethod(listener_of(table), "before_miss", "OO", table, args[0]));
}

static int tell_of_value(PyObject *table, PyObject *const *args, Py_ssize_t count) {
    if (count < 2 || !is_watched_and_lacks(table, args[0])) {
        return PyErr_Occurred() != NULL;
    }
    return has_failed(PyObject_CallMethod(listener_of(table), "before_add", "OO", table, args[1]));
}

static PyObject *call(PyObject *method, PyObject *table, PyObject *const *args, Py_ssize_t count,
                      PyObject *names) {
    Py_ssize_t all = count + (names ? PyTuple_GET_SIZE(names) : 0);
    PyObject *few[3], **given = all < 3 ? few : PyMem_New(PyObject *, all + 1);
    if (given == NULL) {
        return PyErr_NoMemory();
    }
    given[0] = table;
    for (Py_ssize_t at = 0; at < all; at++) {
        given[at + 1] = args[at];
    }
    PyObject *result = PyObject_Vectorcall(method, given, count + 1, names);
    PyMem_Free(given == few ? NULL : given);
    return result;
}

/* clang-format off */
#define EACH_METHOD(DO) \
    DO(__len__, listing) DO(__iter__, listing) DO(__reversed__, listing) DO(__repr__, listing) \
    DO(__eq__, listing) DO(__ne__, listing) DO(__ior__, listing) DO(__delitem__, listing) \
    DO(keys, listing) DO(values, listing) DO(items, listing) DO(update, listing) DO(pop, listing) \
    DO(popitem, listing) DO(clear, listing) DO(__contains__, key) DO(get, key) DO(setdefault, key) \
    DO(__setitem__, value)
/* clang-format on */

#define DEFINE(name, use)                                                                          \
    static PyObject *old_##name;                                                                   \
    static PyObject *new_##name(PyObject *table, PyObject *const *args, Py_ssize_t count,          \
                                PyObject *names) {                                                 \
        int is_stopped = tell_of_##use(table, args, count);                                        \
        return is_stopped ? NULL : call(old_##name, table, args, count, names);                    \
    }
EACH_METHOD(DEFINE)

static PyObject *old___missing__;

/* The listener may put the key there, with a value that differs inside. */
static PyObject *new___missing__(PyObject *table, PyObject *const *args, Py_ssize_t count,
                                 PyObject *names) {
    PyObject *factory = count == 1 && listener_of(table)
                            ? PyObject_GetAttrString(table, "default_factory")
                            : Py_NewRef(Py_None);
    if (factory == NULL || factory == Py_None) {
        return has_failed(factory) ? NULL : call(old___missing__, table, args, count, names);
    }
    PyObject *pair[] = {args[0], PyObject_CallNoArgs(factory)}, *found = NULL;
    PyObject *listener = pair[1] ? listener_of(table) : NULL;
    if (listener) {
        has_failed(PyObject_CallMethod(listener, "before_default", "OOO", table, pair[0], pair[1]));
    }
    if (!PyErr_Occurred() && !(found = PyDict_GetItem(table, pair[0]))) {
        found = PyObject_SetItem(table, pair[0], pair[1]) ? NULL : pair[1];
    }
    Py_XINCREF(found);
    Py_XDECREF(pair[1]);
    Py_DECREF(factory);
    return found;
}

static void forget_and_free(PyObject *table) {
    PyObject_GC_UnTrack(table);
    if (listener_of(table)) {
        PyObject *id = PyLong_FromVoidPtr(table);
        if (id) {
            PyDict_DelItem(listeners, id);
            Py_DECREF(id);
        }
    }
    free_table(table);
}

/* Tessel's own code goes through tables with `dict.items` and its like. */
static int tell_of_view(PyObject *view) {
    PyObject *table = ((View *)view)->table;
    if (table == NULL || PyDict_CheckExact(table) || !listener_of(table)) {
        return 0;
    }
    PyObject *globals = PyEval_GetGlobals();
    PyObject *name = globals ? PyDict_GetItemString(globals, "__name__") : NULL;
    int is_ours = name && PyUnicode_Check(name) &&
                  PyUnicode_Tailmatch(name, OUR_MODULES, 0, PY_SSIZE_T_MAX, -1) == 1;
    return !is_ours && tell_of_listing(table, NULL, 0);
}

/* From Python 3.13, `list` reads the table behind a view without asking the view. */
#define HAS_QUIET_VIEWS (PY_VERSION_HEX >= 0x030D0000)

static void file_view(PyObject *view) {
    PyObject *table = view ? ((View *)view)->table : NULL;
    if (table && !PyDict_CheckExact(table) && PyObject_TypeCheck(table, Table)) {
        PyObject *id = PyLong_FromVoidPtr(view);
        if (id) {
            PySet_Add(views, id);
            Py_DECREF(id);
        }
    }
}

static void forget_view(PyObject *view) {
    PyObject *id = PySet_GET_SIZE(views) ? PyLong_FromVoidPtr(view) : NULL;
    if (id) {
        PySet_Discard(views, id);
        Py_DECREF(id);
    }
}

#define DEFINE_COUNT(kind, name)                                                                   \
    static PyCFunction make_##kind;                                                                \
    static destructor free_##kind;                                                                 \
    static PyObject *make_and_file_##kind(PyObject *table, PyObject *unused) {                     \
        PyObject *view = make_##kind(table, unused);                                               \
        file_view(view);                                                                           \
        return view;                                                                               \
    }                                                                                              \
    static void forget_and_free_##kind(PyObject *view) {                                           \
        forget_view(view);                                                                         \
        free_##kind(view);                                                                         \
    }                                                                                              \
    static void count_##kind(void) {                                                               \
        PyMethodDef *method = ((PyMethodDescrObject *)old_##name)->d_method;                       \
        make_##kind = method->ml_meth;                                                             \
        method->ml_meth = make_and_file_##kind;                                                    \
        free_##kind = PyDict##kind##_Type.tp_dealloc;                                              \
        PyDict##kind##_Type.tp_dealloc = forget_and_free_##kind;                                   \
    }
DEFINE_COUNT(Keys, keys)
DEFINE_COUNT(Values, values)
DEFINE_COUNT(Items, items)

static PyObject *count_views(PyObject *module, PyObject *get_objects) {
    if (!HAS_QUIET_VIEWS || !free_table || make_Keys) {
        Py_RETURN_NONE;
    }
    count_Keys();
    count_Values();
    count_Items();
    PyObject *all = PyObject_CallNoArgs(get_objects);
    for (Py_ssize_t at = 0; all && at < PyList_Size(all); at++) {
        PyObject *each = PyList_GET_ITEM(all, at);
        if (PyDictViewSet_Check(each) || PyDictValues_Check(each)) {
            file_view(each);
        }
    }
    return has_failed(all) ? NULL : Py_NewRef(Py_None);
}

static PyObject *table_behind(PyObject *module, PyObject *id) {
    PyObject *table = PySet_Contains(views, id) == 1 ? ((View *)PyLong_AsVoidPtr(id))->table : NULL;
    return Py_NewRef(table ? table : Py_None);
}

/* A view may have been taken before the table had a listener. */
#define DEFINE_VIEW(kind)                                                                          \
    static getiterfunc iterate_##kind;                                                             \
    static PySequenceMethods old_##kind;                                                           \
    static reprfunc show_##kind;                                                                   \
    static PyObject *repr_##kind(PyObject *view) {                                                 \
        return tell_of_view(view) ? NULL : show_##kind(view);                                      \
    }                                                                                              \
    static PyObject *iter_##kind(PyObject *view) {                                                 \
        return tell_of_view(view) ? NULL : iterate_##kind(view);                                   \
    }                                                                                              \
    static Py_ssize_t len_##kind(PyObject *view) {                                                 \
        return tell_of_view(view) ? -1 : old_##kind.sq_length(view);                               \
    }                                                                                              \
    static int contains_##kind(PyObject *view, PyObject *item) {                                   \
        return tell_of_view(view) ? -1 : old_##kind.sq_contains(view, item);                       \
    }                                                                                              \
    static void install_##kind(void) {                                                             \
        PyTypeObject *cls = &PyDict##kind##_Type;                                                  \
        iterate_##kind = cls->tp_iter;                                                             \
        old_##kind = *cls->tp_as_sequence;                                                         \
        cls->tp_iter = iter_##kind;                                                                \
        show_##kind = cls->tp_repr;                                                                \
        cls->tp_repr = repr_##kind;                                                                \
        cls->tp_as_sequence->sq_length = len_##kind;                                               \
        cls->tp_as_sequence->sq_contains = old_##kind.sq_contains ? contains_##kind : NULL;        \
    }
DEFINE_VIEW(Keys)
DEFINE_VIEW(Values)
DEFINE_VIEW(Items)

static int is_in_our_package(void *code) {
    Dl_info ours, theirs;
    if (!dladdr(&listeners, &ours) || !dladdr(code, &theirs)) {
        return 0;
    }
    size_t length = strrchr(ours.dli_fname, '/') - strlen("values") - ours.dli_fname;
    return !strncmp(ours.dli_fname, theirs.dli_fname, length);
}

static int tell_of_bypass(PyObject *table, void *caller) {
    if (!table || PyDict_CheckExact(table) || PyErr_Occurred() || !listener_of(table) ||
        is_in_our_package(caller)) {
        return 0;
    }
    return has_failed(PyObject_CallMethod(listener_of(table), "before_bypass", "(O)", table));
}

/* Each with what it returns if it fails. All take a dict and up to four more words. */
/* clang-format off */
#define EACH_READER(DO) \
    DO(PyDict_Next, 0) DO(_PyDict_Next, 0) DO(PyDict_Size, -1) DO(PyDict_Keys, 0) \
    DO(PyDict_Values, 0) DO(PyDict_Items, 0) DO(PyDict_Contains, -1) DO(PyDict_GetItem, 0) \
    DO(PyDict_GetItemWithError, 0) DO(PyDict_GetItemString, 0) DO(_PyDict_GetItem_KnownHash, 0) \
    DO(PyDict_GetItemRef, -1) DO(PyDict_GetItemStringRef, -1) DO(PyDict_ContainsString, -1)
/* clang-format on */

typedef intptr_t Reader(PyObject *, void *, void *, void *, void *);

#define DEFINE_READER(name, failure)                                                               \
    static Reader *old_##name;                                                                     \
    static intptr_t new_##name(PyObject *table, void *a, void *b, void *c, void *d) {              \
        int is_stopped = tell_of_bypass(table, __builtin_return_address(0));                       \
        return is_stopped ? failure : old_##name(table, a, b, c, d);                               \
    }
EACH_READER(DEFINE_READER)

static uintptr_t stand_in_for(uintptr_t function) {
#define MATCH(name, failure) function == (uintptr_t)old_##name ? (uintptr_t)new_##name:
    return !function ? 0 : EACH_READER(MATCH) 0;
}

static long rebind(const Library *library, int table, int bytes) {
    const ElfW(Rela) *entry = (void *)absolute(library->info, library->tags[table]);
    long error = 0;
    for (size_t count = library->tags[bytes] / sizeof *entry; count-- && !error; entry++) {
        uintptr_t *slot = (uintptr_t *)(library->info->dlpi_addr + entry->r_offset);
        const char *name = library->names + library->symbols[ELF64_R_SYM(entry->r_info)].st_name;
        if (strstr(name, "PyDict_") && stand_in_for(*slot)) {
            error = store(library, slot, stand_in_for(*slot));
        }
    }
    return error;
}

/* The interpreter's symbols are for libraries that are loaded later. Its own calls stay. */
static int redirect_readers(struct dl_phdr_info *info, size_t size, void *unused) {
    Library library;
    if (!read_library(&library, info)) {
        return 0;
    }
    if (!segment_at(info, PT_LOAD, (uintptr_t)old_PyDict_Next)) {
        return rebind(&library, DT_JMPREL, DT_PLTRELSZ) ?: rebind(&library, DT_RELA, DT_RELASZ);
    }
    long error = 0;
    for (size_t at = 0, count = count_symbols(&library); at < count && !error; at++) {
        ElfW(Sym) *symbol = &library.symbols[at];
        uintptr_t own = stand_in_for(info->dlpi_addr + symbol->st_value);
        if (own && is_defined_function(symbol)) {
            error = store(&library, (uintptr_t *)&symbol->st_value, own - info->dlpi_addr);
        }
    }
    return error;
}

static int install_readers(void) {
#define FIND(name, failure) old_##name = dlsym(RTLD_DEFAULT, #name);
    EACH_READER(FIND)
    errno = -dl_iterate_phdr(redirect_readers, NULL);
    return errno && has_failed(PyErr_SetFromErrno(PyExc_OSError));
}

static int replace(PyMethodDef *definition, PyObject **old) {
    *old = PyObject_GetAttrString((PyObject *)Table, definition->ml_name);
    PyObject *method = *old ? PyDescr_NewMethod(Table, definition) : NULL;
    int status = !method || PyObject_SetAttrString((PyObject *)Table, definition->ml_name, method);
    Py_XDECREF(method);
    return status;
}

static int install(void) {
    static PyMappingMethods mapping; /* Python 3.11 shares these with `dict`. */
    static PySequenceMethods sequence;
    Table->tp_as_mapping = memcpy(&mapping, Table->tp_as_mapping, sizeof mapping);
    Table->tp_as_sequence = memcpy(&sequence, Table->tp_as_sequence, sizeof sequence);
    install_Keys();
    install_Values();
    install_Items();
    free_table = Table->tp_dealloc;
    Table->tp_dealloc = forget_and_free;
    Table->tp_flags &= ~Py_TPFLAGS_IMMUTABLETYPE;
    int status = 0;
#define REPLACE(name, use)                                                                         \
    static PyMethodDef of_##name = {#name, (PyCFunction)new_##name,                                \
                                    METH_FASTCALL | METH_KEYWORDS};                                \
    status = status || replace(&of_##name, &old_##name);
    EACH_METHOD(REPLACE)
    REPLACE(__missing__, value)
    Table->tp_flags |= Py_TPFLAGS_IMMUTABLETYPE;
    return status || install_readers();
}

static PyObject *add_listener(PyObject *module, PyObject *args) {
    PyObject *table, *listener;
    if (!PyArg_ParseTuple(args, "O!O", Table, &table, &listener) || (!free_table && install())) {
        return NULL;
    }
    PyObject *id = PyLong_FromVoidPtr(table);
    int status = id == NULL || PyDict_SetItem(listeners, id, listener);
    Py_XDECREF(id);
    return status ? NULL : Py_NewRef(Py_None);
}

static PyMethodDef functions[] = {
    {"listen", add_listener, METH_VARARGS},
    {"count_views", count_views, METH_O},
    {"table_behind", table_behind, METH_O},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tessel.values._defaults", NULL, -1,
                                 functions};

PyMODINIT_FUNC PyInit__defaults(void) {
    Table = (PyTypeObject *)import_from("collections", "defaultdict");
    int is_ready = Table && (listeners = PyDict_New()) && (views = PySet_New(NULL)) &&
                   (OUR_MODULES = PyUnicode_FromString("tessel."));
    PyObject *module = is_ready ? PyModule_Create(&definition) : NULL;
    if (module != NULL && (PyModule_AddObjectRef(module, "listeners", listeners) < 0 ||
                           PyModule_AddObjectRef(module, "views", views) < 0)) {
        Py_CLEAR(module);
    }
    return module;
}
