/* Has compiled libraries in the script's process raise Python's audit events as they use paths, so
 * that they wait for tasks' files as the standard library does.
 *
 * A library's own thread cannot raise one, since the script's may be waiting for it with the
 * interpreter's lock in hand. It asks a thread of Tessel's. If that cannot run, the use goes ahead,
 * and Python is told as soon as the script is back from the library.
 */
#include <Python.h>

#undef _GNU_SOURCE
#include "view.h"

#include "jail.h"
#include "libraries.h"
#include "observer.h"

#include <execinfo.h>
#include <link.h>
#include <pthread.h>

/* Programs that are not Python load this library too. */
#pragma weak PyErr_Fetch
#pragma weak PyErr_NormalizeException
#pragma weak PyErr_Restore
#pragma weak PyErr_SetObject
#pragma weak PyGC_Disable
#pragma weak PyGC_Enable
#pragma weak PyGILState_Ensure
#pragma weak PyGILState_GetThisThreadState
#pragma weak PyGILState_Release
#pragma weak PySys_Audit
#pragma weak PyUnicode_DecodeFSDefault
#pragma weak Py_AddPendingCall
#pragma weak Py_DecRef
#pragma weak Py_IsInitialized

enum { PATIENCE_SECONDS = 2 };

typedef struct Request {
    struct Request *next;
    enum { POSTED, TAKEN, ALLOWED, DENIED, LATE } state;
    Use use;
    int flags;
    char path[PATH_MAX], second[PATH_MAX];
} Request;

pid_t listening_process;
static uintptr_t python_start, python_bytes;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t news = PTHREAD_COND_INITIALIZER;
static Request *requests;
static bool has_preloads; /* Of the user's, such as a profiler. */
static bool is_stalled;   /* A request is late, and Python has not run since. */

static int raise_later(void *error) {
    PyErr_SetObject((PyObject *)Py_TYPE((PyObject *)error), error);
    Py_DecRef(error);
    return -1;
}

static int audit(const Request *request, PyObject *path, PyObject *second) {
    if (request->state == LATE)
        return PySys_Audit("tessel.unwaited", "Oi", path, request->use == LISTING);
    switch (request->use) {
    case OPENING:
        return PySys_Audit("open", "Osi", path, NULL, request->flags);
    case ASKING:
        return PySys_Audit("tessel.stat", "Os", path, NULL);
    case LISTING:
        return PySys_Audit("os.listdir", "(O)", path);
    case MAKING_FOLDER:
        return PySys_Audit("os.mkdir", "Oii", path, 0777, -1);
    case STARTING:
        return PySys_Audit("os.posix_spawn", "O[]s", path, NULL);
    case REMOVING:
        return PySys_Audit(request->flags ? "os.rmdir" : "os.remove", "Oi", path, -1);
    default:
        return PySys_Audit("os.rename", "OOii", path, second, -1, -1);
    }
}

/* With the interpreter's lock. If a listener raises, as for a task that failed, the script gets the
 * exception once the library returns. */
static bool raise_event(const Request *request) {
    int collects = PyGC_Disable(); /* A finalizer could enter the library in mid-call. */
    PyObject *type, *earlier, *traceback;
    PyErr_Fetch(&type, &earlier, &traceback);
    PyObject *path = PyUnicode_DecodeFSDefault(request->path);
    PyObject *second = path ? PyUnicode_DecodeFSDefault(request->second) : NULL;
    bool is_allowed = second && audit(request, path, second) == 0;
    Py_DecRef(path);
    Py_DecRef(second);
    if (!is_allowed) {
        PyObject *kind, *error, *where;
        PyErr_Fetch(&kind, &error, &where);
        PyErr_NormalizeException(&kind, &error, &where);
        if (Py_AddPendingCall(raise_later, error) < 0)
            Py_DecRef(error);
        Py_DecRef(kind);
        Py_DecRef(where);
    }
    PyErr_Restore(type, earlier, traceback);
    if (collects)
        PyGC_Enable();
    return is_allowed;
}

/* With the interpreter's lock. Returns whether there was such a request. */
static bool serve(bool only_if_late) {
    pthread_mutex_lock(&lock);
    is_stalled = false;
    Request **link = &requests, *request;
    while (*link && only_if_late && (*link)->state != LATE)
        link = &(*link)->next;
    if ((request = *link)) {
        *link = request->next;
        request->state = request->state == LATE ? LATE : TAKEN;
    }
    pthread_mutex_unlock(&lock);
    if (!request)
        return false;
    bool is_allowed = raise_event(request);
    if (request->state == LATE)
        return free(request), true;
    pthread_mutex_lock(&lock);
    request->state = is_allowed ? ALLOWED : DENIED;
    pthread_cond_broadcast(&news);
    pthread_mutex_unlock(&lock);
    return true;
}

static int serve_late(void *context) {
    while (serve(true)) {}
    return 0;
}

static bool ask_for_event(const Request *wanted) {
    struct timespec deadline;
    Request *request = malloc(sizeof *request);
    if (!request)
        return false;
    *request = *wanted;
    clock_gettime(CLOCK_REALTIME, &deadline);
    deadline.tv_sec += PATIENCE_SECONDS;
    pthread_mutex_lock(&lock);
    request->next = requests;
    requests = request;
    pthread_cond_broadcast(&news);
    while (request->state == POSTED && !is_stalled &&
           !pthread_cond_timedwait(&news, &lock, &deadline)) {}
    while (request->state == TAKEN)
        pthread_cond_wait(&news, &lock);
    bool is_allowed = request->state != DENIED;
    if (request->state != POSTED) {
        free(request);
    } else {
        request->state = LATE;
        if (!is_stalled)
            Py_AddPendingCall(serve_late, NULL);
        is_stalled = true;
    }
    pthread_mutex_unlock(&lock);
    return is_allowed;
}

static bool is_systems(const char *path) {
    return is_kernels(path) || !strncmp(path, "/etc/", 5) || !strncmp(path, "/usr/lib", 8);
}

static bool spell(char *whole, int at, const char *path) {
    if (!path || !*path)
        return false;
    return at == AT_FDCWD ? snprintf(whole, PATH_MAX, "%s", path) > 0 : spell_out(whole, at, path);
}

static bool is_in_python(void *address) { return (uintptr_t)address - python_start < python_bytes; }

/* The interpreter raises events of its own. Its call may have come through a preloaded library. */
static bool is_passed_on_for_python(void) {
    void *callers[16];
    int count = has_preloads ? backtrace(callers, 16) : 0, at = 0;
    while (at < count && !is_in_python(callers[at]) && is_in_front(callers[at]))
        at++;
    return at < count && is_in_python(callers[at]);
}

int announce(void *caller, Use use, int at, const char *path, int flags, int second_at,
             const char *second) {
    if (is_in_python(caller) || log_pauses || !path || (use != STARTING && is_systems(path)) ||
        RAW(getpid) != listening_process || !Py_IsInitialized() || is_passed_on_for_python())
        return 0;
    int error = errno;
    Request request;
    request.state = POSTED, request.use = use, request.flags = flags, *request.second = 0;
    bool is_allowed = true;
    if (spell(request.path, at, path) &&
        (use != RENAMING || spell(request.second, second_at, second))) {
        if (PyGILState_GetThisThreadState()) {
            PyGILState_STATE before = PyGILState_Ensure();
            is_allowed = raise_event(&request);
            PyGILState_Release(before);
        } else {
            is_allowed = ask_for_event(&request);
        }
    }
    errno = error;
    return is_allowed ? 0 : fail(EIO);
}

int announce_call(void *caller, const PathCall *call, const long with[6]) {
    static const signed char uses[] = {
        [OPENS] = OPENING,           [LOOKS] = ASKING,
        [LOOKS_AT_LINK] = ASKING,    [READS_LINK] = ASKING,
        [EXECUTES] = ASKING,         [MAKES] = ASKING,
        [CHANGES] = ASKING,          [LINKS] = ASKING,
        [UNLINKS] = REMOVING,        [RENAMES] = RENAMING,
        [REMOVES_FOLDER] = REMOVING,
    };
    if (!listening_process || call->path < 0)
        return 0;
    return announce(caller, uses[call->action], call->at < 0 ? AT_FDCWD : with[call->at],
                    (char *)with[call->path], flags_of_call(call, with),
                    call->second_at < 0 ? AT_FDCWD : with[call->second_at],
                    (char *)with[call->second_path]);
}

/* No thread serves requests there. */
void listen_in_scout(void) {
    lock = (pthread_mutex_t)PTHREAD_MUTEX_INITIALIZER;
    news = (pthread_cond_t)PTHREAD_COND_INITIALIZER;
    requests = NULL;
    is_stalled = true;
    listening_process = listening_process ? RAW(getpid) : 0;
}

/* The rest is for `libraries.py`. */

static int find_python(struct dl_phdr_info *info, size_t size, void *code) {
    for (const ElfW(Phdr) *each = info->dlpi_phdr; each < info->dlpi_phdr + info->dlpi_phnum;
         each++) {
        python_start = info->dlpi_addr + each->p_vaddr;
        python_bytes = each->p_memsz;
        if (each->p_type == PT_LOAD && (uintptr_t)code - python_start < python_bytes)
            return 1;
    }
    return 0;
}

/* Returns 0 or an error's number. */
int tessel_libraries_listen(const char *library) {
    int error = join_process(library);
    dl_iterate_phdr(find_python, PySys_Audit);
    if ((has_preloads = has_others_in_front()))
        backtrace((void *[1]){0}, 1); /* Its first call loads a library. */
    listening_process = error ? 0 : RAW(getpid);
    return error;
}

void tessel_libraries_await_request(void) {
    pthread_mutex_lock(&lock);
    while (!requests)
        pthread_cond_wait(&news, &lock);
    pthread_mutex_unlock(&lock);
}

void tessel_libraries_serve(void) { serve(false); }
