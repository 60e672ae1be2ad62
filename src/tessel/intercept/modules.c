/* The modules for which a task's Python program has looked.
 *
 * Python lists a folder once to find them, and cares for none of the outputs there. But it asks for
 * the folder's status at each search, and that is when the module's name is taken from its stack.
 */
#include "view.h"

#define PYTHON(type, name, ...) ((type(*)(__VA_ARGS__))dlsym(RTLD_DEFAULT, #name))

static bool is_program;

__attribute__((constructor)) static void note_kind(void) {
    is_program = is_viewing(); /* A worker makes its view later. */
}

static bool is_pythons(const void *caller) {
    Dl_info its, pythons;
    void *function = dlsym(RTLD_DEFAULT, "PyGILState_Ensure");
    return function && dladdr(caller, &its) && dladdr(function, &pythons) &&
           its.dli_fbase == pythons.dli_fbase;
}

bool is_import_system(const void *caller) {
    if (!is_pythons(caller))
        return false;
    if (!PYTHON(int, Py_IsInitialized)())
        return true;
    int state = PYTHON(int, PyGILState_Ensure)();
    void *globals = PYTHON(void *, PyEval_GetGlobals)();
    void *name =
        globals ? PYTHON(void *, PyDict_GetItemString, void *, char *)(globals, "__name__") : NULL;
    const char *text = name ? PYTHON(const char *, PyUnicode_AsUTF8, void *)(name) : NULL;
    bool is_it = text && strstr(text, "importlib");
    PYTHON(void, PyGILState_Release, int)(state);
    return is_it;
}

/* Takes the local `tail_module` of `FileFinder.find_spec`, if that is the caller's caller. */
static void take_sought_name(char *name, size_t room) {
    void *(*attribute)(void *, char *) = PYTHON(void *, PyObject_GetAttrString, void *, char *);
    void (*release)(void *) = PYTHON(void, Py_DecRef, void *);
    int state = PYTHON(int, PyGILState_Ensure)();
    void *frame = PYTHON(void *, PyEval_GetFrame)();
    void *back = frame ? attribute(frame, "f_back") : NULL;
    void *locals = back ? attribute(back, "f_locals") : NULL;
    void *sought =
        locals ? PYTHON(void *, PyMapping_GetItemString, void *, char *)(locals, "tail_module") : NULL;
    const char *text = sought ? PYTHON(const char *, PyUnicode_AsUTF8, void *)(sought) : NULL;
    snprintf(name, room, "%s", text ? text : "");
    PYTHON(void, PyErr_Clear)();
    release(sought), release(locals), release(back);
    PYTHON(void, PyGILState_Release, int)(state);
}

__attribute__((weak)) int Py_IsInitialized(void);

/* As a folder's status is asked for. */
void note_search_for_module(const Place *folder, const void *caller) {
    if (!is_program || folder->side == OUTSIDE || folder->flags & DECLARED ||
        !S_ISDIR(folder->status.st_mode) || !Py_IsInitialized || !Py_IsInitialized() ||
        !is_import_system(caller))
        return;
    char name[NAME_MAX - 2], path[PATH_MAX + NAME_MAX + 2];
    Place place;
    int error = errno;
    take_sought_name(name, sizeof name);
    for (int is_package = 0; *name && is_package < 2; is_package++) {
        sprintf(path, "%s/%s%s", folder->name, name, is_package ? "" : ".py");
        look(&place, AT_FDCWD, path, FOLLOW, LOOKED);
    }
    errno = error;
}
