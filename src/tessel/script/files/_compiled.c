/* Has compiled libraries in the script's process raise audit events as they use paths.
 *
 * HDF5 or a Fortran runtime may open a file that the script never names, and take a missing one for
 * an empty one. The process is already running, so nothing can be preloaded. Instead, each
 * library's own table of libc's functions is pointed at the ones here.
 */
#include <Python.h>

#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <sys/mman.h>
#include <sys/stat.h>

static pid_t process;

static int raise_later(void *error) {
    PyErr_SetObject((PyObject *)Py_TYPE(error), error);
    Py_DECREF(error);
    return -1;
}

static int is_systems(const char *path) {
    static const char *const folders[] = {"/proc/", "/sys/", "/dev/", "/etc/", "/usr/lib", NULL};
    const char *const *folder = folders;
    while (*folder && strncmp(path, *folder, strlen(*folder))) {
        folder++;
    }
    return *folder != NULL;
}

/* `flags` is -1 for a look. If a listener raises, as for a task that failed, the call fails, and
 * the script gets the exception once the library returns. A library's own threads are passed over:
 * the script's may be waiting for them with the interpreter's lock in hand. */
static int announce(const char *path, int flags) {
    if (!path || is_systems(path) || getpid() != process || !Py_IsInitialized() ||
        !PyGILState_GetThisThreadState()) {
        return 0;
    }
    int number = errno;
    PyGILState_STATE lock = PyGILState_Ensure();
    int collects = PyGC_Disable(); /* A finalizer could enter the library in mid-call. */
    PyObject *type, *earlier, *traceback;
    PyErr_Fetch(&type, &earlier, &traceback);
    PyObject *text = PyUnicode_DecodeFSDefault(path);
    int result = text == NULL ? -1
                 : flags < 0  ? PySys_Audit("tessel.stat", "OO", text, Py_None)
                              : PySys_Audit("open", "OOi", text, Py_None, flags);
    Py_XDECREF(text);
    if (result < 0) {
        PyObject *kind, *error, *where;
        PyErr_Fetch(&kind, &error, &where);
        PyErr_NormalizeException(&kind, &error, &where);
        Py_AddPendingCall(raise_later, error);
        Py_XDECREF(kind);
        Py_XDECREF(where);
    }
    PyErr_Restore(type, earlier, traceback);
    if (collects) {
        PyGC_Enable();
    }
    PyGILState_Release(lock);
    errno = result < 0 ? EIO : number;
    return result;
}

static int told_open(const char *path, int flags, mode_t mode) {
    return announce(path, flags) < 0 ? -1 : open(path, flags, mode);
}

static int told_openat(int at, const char *path, int flags, mode_t mode) {
    return at == AT_FDCWD ? told_open(path, flags, mode) : openat(at, path, flags, mode);
}

static FILE *told_fopen(const char *path, const char *mode) {
    int flags = strchr(mode, '+') ? O_RDWR : mode[0] == 'r' ? O_RDONLY : O_WRONLY;
    flags |= mode[0] == 'w' ? O_CREAT | O_TRUNC : mode[0] == 'a' ? O_CREAT | O_APPEND : 0;
    return announce(path, flags) < 0 ? NULL : fopen(path, mode);
}

static int told_access(const char *path, int mode) {
    return announce(path, -1) < 0 ? -1 : access(path, mode);
}

static int told_stat(const char *path, struct stat *status) {
    return announce(path, -1) < 0 ? -1 : stat(path, status);
}

static int told_lstat(const char *path, struct stat *status) {
    return announce(path, -1) < 0 ? -1 : lstat(path, status);
}

static int told_xstat(int version, const char *path, struct stat *status) {
    return told_stat(path, status);
}

static int told_lxstat(int version, const char *path, struct stat *status) {
    return told_lstat(path, status);
}

static const struct {
    const char *name, *other_name;
    void *function;
} stand_ins[] = {
    {"open", "open64", told_open},           {"__open_2", "__open64_2", told_open},
    {"openat", "openat64", told_openat},     {"fopen", "fopen64", told_fopen},
    {"access", "access", told_access},       {"stat", "stat64", told_stat},
    {"lstat", "lstat64", told_lstat},        {"__xstat", "__xstat64", told_xstat},
    {"__lxstat", "__lxstat64", told_lxstat},
};

static void *stand_in_for(const char *name) {
    for (size_t at = 0; at < Py_ARRAY_LENGTH(stand_ins); at++) {
        if (!strcmp(name, stand_ins[at].name) || !strcmp(name, stand_ins[at].other_name)) {
            return stand_ins[at].function;
        }
    }
    return NULL;
}

static const ElfW(Phdr) *
    segment_at(const struct dl_phdr_info *library, unsigned type, void *address) {
    for (const ElfW(Phdr) *each = library->dlpi_phdr;
         each < library->dlpi_phdr + library->dlpi_phnum; each++) {
        if (each->p_type == type &&
            (!address || (uintptr_t)address - library->dlpi_addr - each->p_vaddr < each->p_memsz)) {
            return each;
        }
    }
    return NULL;
}

static void replace(const struct dl_phdr_info *library, void **slot, void *function) {
    uintptr_t size = getpagesize(), page = (uintptr_t)slot & -size;
    /* The loader has protected the whole pages of this segment. */
    int is_protected = segment_at(library, PT_GNU_RELRO, (void *)(page + size - 1)) != NULL;
    const ElfW(Phdr) *loaded = segment_at(library, PT_LOAD, slot);
    if (loaded && loaded->p_flags & PF_W &&
        mprotect((void *)page, size, PROT_READ | PROT_WRITE) == 0) {
        *slot = function;
        if (is_protected) {
            mprotect((void *)page, size, PROT_READ);
        }
    }
}

static int watch_library(struct dl_phdr_info *library, size_t size, void *known) {
    const ElfW(Phdr) *dynamic = segment_at(library, PT_DYNAMIC, NULL);
    PyObject *key = PyUnicode_FromFormat("%p %s", (void *)library->dlpi_addr, library->dlpi_name);
    int is_new = key && PySet_Contains(known, key) == 0 && PySet_Add(known, key) == 0;
    Py_XDECREF(key);
    /* Python raises events of its own. The others are what the functions above call. */
    void *passed[] = {PySys_Audit, announce, open, getpagesize};
    for (size_t at = 0; at < Py_ARRAY_LENGTH(passed); at++) {
        is_new &= !segment_at(library, PT_LOAD, passed[at]);
    }
    if (!is_new || !dynamic || !strchr(library->dlpi_name, '/')) {
        return 0;
    }
    uintptr_t tags[DT_NUM] = {0};
    for (ElfW(Dyn) *tag = (void *)(library->dlpi_addr + dynamic->p_vaddr); tag->d_tag; tag++) {
        if (tag->d_tag < DT_NUM) {
            tags[tag->d_tag] = tag->d_un.d_ptr;
        }
    }
    if (!segment_at(library, PT_LOAD, (void *)tags[DT_SYMTAB])) {
        return 0; /* The loader has left these addresses relative, as it does on few machines. */
    }
    const int tables[][2] = {{DT_JMPREL, DT_PLTRELSZ}, {DT_RELA, DT_RELASZ}};
    for (int table = 0; table < 2; table++) {
        const ElfW(Rela) *entry = (void *)tags[tables[table][0]];
        for (size_t count = tags[tables[table][1]] / sizeof *entry; count--; entry++) {
            const ElfW(Sym) *symbol = (ElfW(Sym) *)tags[DT_SYMTAB] + ELF64_R_SYM(entry->r_info);
            void *function = symbol->st_name && symbol->st_shndx == SHN_UNDEF
                                 ? stand_in_for((char *)tags[DT_STRTAB] + symbol->st_name)
                                 : NULL;
            if (function) {
                replace(library, (void **)(library->dlpi_addr + entry->r_offset), function);
            }
        }
    }
    return 0;
}

static int count_loads(struct dl_phdr_info *library, size_t size, void *count) {
    *(unsigned long long *)count = library->dlpi_adds;
    return 1;
}

static PyObject *watch(PyObject *module, PyObject *unused) {
    static PyObject *known;
    static unsigned long long loads;
    unsigned long long before = loads;
    if (known == NULL) {
        process = getpid();
        known = PySet_New(NULL);
    }
    dl_iterate_phdr(count_loads, &loads);
    if (known != NULL && loads != before) {
        dl_iterate_phdr(watch_library, known);
    }
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyMethodDef functions[] = {
    {"watch", watch, METH_NOARGS},
    {NULL},
};

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "tessel.script.files._compiled", NULL, -1, functions,
};

PyMODINIT_FUNC PyInit__compiled(void) { return PyModule_Create(&definition); }
