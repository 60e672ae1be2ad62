/* What a task wants of an undeclared path, where one system call serves several purposes.
 *
 * A task that only adds to a file does not depend on what is there, unless it asks for the size. One
 * that makes a folder depends on its absence, unless it would be content to find it. So each such
 * call counts, but for those that are known to be a runtime's own. In a worker, the *listener* says
 * which those are, from Python's stack. See `tessel.worker.files.purposes`.
 */
#include "view.h"

#include <link.h>

enum { READ_BY_COMPILED = 'N' }; /* An event. */

#define WEAK __attribute__((weak))
WEAK int Py_IsInitialized(void), PyGILState_Ensure(void), PyFrame_GetLasti(void *);
WEAK int PyGILState_Check(void), Py_AddPendingCall(int (*)(void *), void *), PyObject_IsTrue(void *);
WEAK void PyGILState_Release(int), Py_DecRef(void *), *PyEval_GetFrame(void);
WEAK void *PyFrame_GetCode(void *), *PyObject_CallFunction(void *, const char *, ...);
WEAK void PyErr_Fetch(void **, void **, void **), PyErr_Restore(void *, void *, void *);
WEAK void *PyErr_Occurred(void), _gfortran_st_open(void *);

typedef struct {
    const void *one, *other;
} Pair;

static int find_code_of_both(struct dl_phdr_info *loaded, size_t size, void *context) {
    const Pair *pair = context;
    for (int at = 0; at < loaded->dlpi_phnum; at++) {
        const ElfW(Phdr) *part = &loaded->dlpi_phdr[at];
        uintptr_t start = loaded->dlpi_addr + part->p_vaddr;
        if (part->p_type == PT_LOAD && (uintptr_t)pair->one - start < part->p_memsz)
            return (uintptr_t)pair->other - start < part->p_memsz ? 1 : -1;
    }
    return 0;
}

static bool is_beside(const void *function, const void *caller) {
    return function && caller && dl_iterate_phdr(find_code_of_both, &(Pair){function, caller}) > 0;
}

/* The listener. */

static void *listener, *raised[3];
static bool has_no_view;

void tessel_view_listen(void *function, int is_template) {
    listener = function;
    has_no_view = is_template;
}

static int raise_again(void *nothing) {
    PyErr_Restore(raised[0], raised[1], raised[2]);
    return -1;
}

/* Returns its answer. Other compiled code may hold a lock, and must not wait for Python's. */
static bool tell_listener(char event, const Place *place, const void *caller) {
    if (!listener || !caller || !(is_beside(PyEval_GetFrame, caller) ||
                                  (event == FIRST_READ && PyGILState_Check())))
        return false;
    int error = errno, lock = PyGILState_Ensure();
    bool is_yes = false;
    if (!PyErr_Occurred()) {
        void *answer = PyObject_CallFunction(listener, "Cy", event, place->name ?: place->path);
        is_yes = answer && PyObject_IsTrue(answer);
        Py_DecRef(answer);
        if (!answer) { /* A signal's handler has run in it. */
            PyErr_Fetch(&raised[0], &raised[1], &raised[2]);
            Py_AddPendingCall(raise_again, NULL);
        }
    }
    PyGILState_Release(lock);
    errno = error;
    return is_yes;
}

static bool is_undeclared(const Place *place) {
    return place->side != OUTSIDE && !(place->flags & (DECLARED | REMOVED));
}

void note_reader(const Place *place, const void *caller) {
    if (has_no_view && place->path && *place->path)
        tell_listener(FIRST_READ, place, caller);
    if (!listener || !is_undeclared(place) || place->flags & WRITTEN ||
        S_ISDIR(place->status.st_mode))
        return;
    bool is_pythons = is_beside(PyEval_GetFrame, caller);
    if (is_pythons || !(place->flags & READ))
        tell_listener(FIRST_READ, place, caller);
    if (!is_pythons)
        count_event(READ_BY_COMPILED, place->name);
}

void note_maker(const Place *place, const void *caller) {
    if (is_undeclared(place) && !(place->flags & CLAIMED) &&
        (caller ? tell_listener(CONTENT, place, caller) : !!listener))
        count_event(CONTENT, place->name);
}

bool is_for_pattern(const Place *folder, const void *caller) {
    return is_undeclared(folder) && tell_listener(LISTED_WHOLE, folder, caller);
}

/* For the next path that is resolved. */
static __thread bool is_ensuring;
static __thread const void *asker;

static bool has_beliefs(void) { return is_viewing() && add_state(0) & HAS_BELIEFS; }

void before_folder_use(const void *caller) {
    static const Place nowhere = {.path = ""};
    if (has_beliefs())
        is_ensuring = tell_listener(CONTENT, &nowhere, caller);
    asker = caller;
}

void note_folder_use(const Place *place) {
    if (place->name && has_beliefs() && !(place->flags & DECLARED) &&
        flags_of(place->name) & (ABOVE_MARK | ABSENT))
        note_quietly(is_ensuring ? ENSURED : QUESTIONED, place->name);
    const void *caller = asker;
    is_ensuring = false;
    asker = NULL;
    if (is_undeclared(place) && !place->status.st_mode && !tell_listener(MISSED, place, caller))
        note_quietly(MISSED, place->name);
}

/* Sizes. */

typedef struct {
    void *code;
    long offset;
} Instruction;

/* Python's `open` asks for the size too, and tells nobody. */
static __thread Instruction opening;

static Instruction pythons_instruction(void) {
    int lock = PyGILState_Ensure();
    void *frame = PyEval_GetFrame();
    Instruction now = {frame ? PyFrame_GetCode(frame) : NULL, frame ? PyFrame_GetLasti(frame) : -1};
    Py_DecRef(now.code);
    PyGILState_Release(lock);
    return now;
}

void note_appender(const Place *place, const void *caller) {
    if (is_undeclared(place) && is_beside(PyFrame_GetLasti, caller) && Py_IsInitialized())
        opening = pythons_instruction();
}

/* The names that a library needs are in its first segment. */
static int find_ftell(struct dl_phdr_info *loaded, size_t size, void *context) {
    const ElfW(Phdr) *first = loaded->dlpi_phdr;
    while (first->p_type != PT_LOAD)
        first++;
    return !find_code_of_both(loaded, size, &(Pair){_gfortran_st_open}) &&
           !find_code_of_both(loaded, size, &(Pair){find_ftell}) &&
           memmem((char *)loaded->dlpi_addr + first->p_vaddr, first->p_filesz, "_gfortran_ftell", 15);
}

/* Fortran asks about its standard streams before the program begins, and keeps the answer. */
static bool has_begun;

/* It only makes sure that its output is not its input. */
static bool is_systems_cat(void) {
    struct stat own, cat;
    return !strcmp(program_invocation_short_name, "cat") &&
           !KERNEL(newfstatat, AT_FDCWD, "/proc/self/exe", &own, 0) &&
           status_of("/bin/cat", &cat) && own.st_ino == cat.st_ino && own.st_dev == cat.st_dev;
}

static bool is_runtimes_own(const void *caller) {
    if (is_beside(PyFrame_GetLasti, caller)) {
        Instruction now = Py_IsInitialized() ? pythons_instruction() : opening;
        return now.code == opening.code && now.offset == opening.offset;
    }
    return !has_begun && is_beside(_gfortran_st_open, caller) && !dl_iterate_phdr(find_ftell, NULL);
}

/* A preloaded library's constructor comes after those of the program's libraries. */
__attribute__((constructor)) static void note_beginning(void) { has_begun = true; }

static bool has_appends(void) { return is_viewing() && add_state(0) & HAS_APPENDS; }

static char *appended_name(int descriptor, char *path) {
    if (!has_appends() || descriptor_path(descriptor, path) < 0)
        return NULL;
    char *name = without_root(path);
    return (flags_of(name) & (APPENDED | DECLARED)) == APPENDED ? name : NULL;
}

void ask_size(int descriptor, const void *caller) {
    char path[PATH_MAX];
    int error = errno;
    const char *name = appended_name(descriptor, path);
    if (name && is_runtimes_own(caller))
        add_state(HAS_LET_OFF);
    else if (name && !is_systems_cat())
        count_event(ASKED_SIZE, name);
    errno = error;
}

/* Says by which process. See `tessel.worker.files.peeks`. */
void note_peek(char event, const Place *place) {
    char key[PATH_MAX];
    if (place->side != OUTSIDE && S_ISREG(place->status.st_mode) && !(place->flags & WRITTEN) &&
        has_spare_room()) {
        snprintf(key, sizeof key, "/%ld%s", subject ?: KERNEL(getpid), place->name);
        note_quietly(event, key);
    }
}

void ask_status(const Place *place, int at, const void *caller) {
    if (place->side != OUTSIDE && !(listener && is_beside(PyEval_GetFrame, caller)))
        note_peek(PEEKED, place);
    if (is_undeclared(place)) {
        bool is_own = (place->flags & (WRITTEN | APPENDED)) == WRITTEN;
        if (S_ISREG(place->status.st_mode) && !is_own && !tell_listener(ONLY_TESTED, place, caller))
            count_event(ASKED_SIZE, place->name);
    } else if (place->side == OUTSIDE && has_appends()) { /* It may name an open file. */
        int error = errno, file = KERNEL(openat, at, place->path, O_PATH | O_CLOEXEC);
        ask_size(place->path && *place->path ? file : at, NULL);
        KERNEL(close, file);
        errno = error;
    }
}

/* A file that is cut, or given other attributes, is no longer only added to. */
void note_cut(int descriptor) {
    char path[PATH_MAX];
    const char *name = appended_name(descriptor, path);
    if (name)
        add_flags(name, READ, NULL);
}

#define ASKING_SIZE(type, name, parameters, file, call)                                            \
    type name parameters {                                                                         \
        ask_size(file, CALLER);                                                                    \
        return call;                                                                               \
    }

static int status_by_descriptor(int file, struct stat *status, const void *caller) {
    return tell_of_folder(tell_status(KERNEL(fstat, file, status), status, caller), file, "", status);
}

ASKING_SIZE(int, fstat, (int file, struct stat *status), file,
            status_by_descriptor(file, status, CALLER))
ASKING_SIZE(int, __fxstat, (int version, int file, struct stat *status), file,
            status_by_descriptor(file, status, CALLER))

/* The position starts as 0 whatever the size, unless a runtime has gone to the end. */
off_t lseek(int file, off_t at, int whence) {
    off_t position = KERNEL(lseek, file, at, whence);
    if (position || at || whence != SEEK_CUR || (has_appends() && add_state(0) & HAS_LET_OFF))
        ask_size(file, CALLER);
    reach_in_old_file(file, position);
    return position;
}

ASKING_SIZE(long, ftell, (FILE * stream), stream->_fileno, NEXT(ftell)(stream))
ASKING_SIZE(int, fgetpos, (FILE * stream, fpos_t *at), stream->_fileno, NEXT(fgetpos)(stream, at))
ALIAS(fstat64, fstat);
ALIAS(__fxstat64, __fxstat);
ALIAS(lseek64, lseek);
ALIAS(ftello, ftell);
ALIAS(ftello64, ftell);
ALIAS(fgetpos64, fgetpos);

/* The parameters begin with flags and the unit. A library may have a runtime of its own. */
void _gfortran_st_inquire(int *parameters) {
    Dl_info caller;
    void (*next)(int *) = NEXT(_gfortran_st_inquire);
    if (parameters[1] == 6 || (!parameters[1] && !(*parameters & 1 << 14) /* FILE= */))
        ask_size(parameters[1] ? STDOUT_FILENO : STDERR_FILENO, NULL);
    if (!next && dladdr(CALLER, &caller))
        next = dlsym(NEXT(dlopen)(caller.dli_fname, RTLD_LAZY | RTLD_NOLOAD), __func__);
    next(parameters);
}
