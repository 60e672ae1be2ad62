/* A process's start, and the libraries that it loads. */
#include "view.h"

#include "faults.h"
#include "logins.h"
#include "observer.h"

#include <link.h>
#include <sys/auxv.h>

static char library[PATH_MAX];

const char *library_path(void) { return library; }

void set_library_path(const char *path) { strncpy(library, path, sizeof library - 1); }

static void drop_variable(char **setting) {
    for (; *setting; setting++)
        setting[0] = setting[1];
}

/* Takes out what `programs.c` added to the environment, and joins the view. Other libraries'
 * constructors may call a hook before this library's own has run. */
void start(void) {
    static bool has_started;
    if (has_started || !environ)
        return;
    has_started = true;
    char **setting = find_variable(environ, "LD_PRELOAD");
    if (!setting)
        return;
    char *colon = strrchr(*setting, ':');
    const char *last = (colon ? colon : strchr(*setting, '=')) + 1;
    Dl_info own;
    if (!dladdr(library, &own) || strcmp(last, own.dli_fname)) /* A running Python has loaded it. */
        return;
    set_library_path(last);
    if (colon)
        *colon = 0;
    else
        drop_variable(setting);
    if ((setting = find_variable(environ, DIRECTORY_VARIABLE))) {
        if (RAW(chdir, strchr(*setting, '=') + 1) < 0)
            _exit(127);
        drop_variable(setting);
    }
    if ((setting = find_variable(environ, LOG_VARIABLE))) {
        const char *address = strchr(*setting, '=') + 1;
        drop_variable(setting);
        join_log(address);
    }
    if (!(setting = find_variable(environ, VIEW_VARIABLE)))
        return;
    char *address;
    size_t added = strtoul(strchr(*setting, '=') + 1, &address, 10);
    unsigned home = *address == ',' ? strtoul(address + 1, &address, 10) : 0;
    address += !!*address;
    attach(address);
    end_if_abandoned(address, home);
    drop_variable(setting);
    if (added && (setting = find_variable(environ, "LD_LIBRARY_PATH"))) {
        char *folders = strchr(*setting, '=') + 1;
        if (strlen(folders) > added)
            memmove(folders, folders + added, strlen(folders + added) + 1);
        else
            drop_variable(setting);
    }
}

/* The loader has found nothing in the folders that come before a library's own. */
static void note_misses(const char *found, const Dl_serinfo *search) {
    char path[PATH_MAX];
    Place place;
    for (unsigned at = 0; at < search->dls_cnt; at++) {
        snprintf(path, sizeof path, "%s%s", search->dls_serpath[at].dls_name, strrchr(found, '/'));
        if (!strcmp(path, found))
            return;
        if (resolve(&place, AT_FDCWD, without_root(path), FOLLOW) == 0 && !place.status.st_mode)
            note(&place, LOOKED);
    }
}

static int note_library(struct dl_phdr_info *loaded, size_t size, void *context) {
    Place place;
    if (!strchr(loaded->dlpi_name, '/'))
        return 0;
    look(&place, AT_FDCWD, loaded->dlpi_name, FOLLOW, LOADED);
    if (is_observed() && strcmp(loaded->dlpi_name, library))
        note_look(AT_FDCWD, loaded->dlpi_name, READS);
    if (context && strcmp(loaded->dlpi_name, library))
        note_misses(loaded->dlpi_name, context);
    return 0;
}

/* With a `sought` name, which begins with a slash, it only notes the folders that lack that. */
static void note_libraries(const char *sought) {
    Dl_serinfo size, *search = NULL;
    void *program = is_viewing() ? NEXT(dlopen)(NULL, RTLD_LAZY) : NULL;
    if (program && dlinfo(program, RTLD_DI_SERINFOSIZE, &size) == 0 && size.dls_cnt) {
        search = memcpy(alloca(size.dls_size + sizeof size), &size, sizeof size);
        if (dlinfo(program, RTLD_DI_SERINFO, search) < 0)
            search = NULL;
    }
    if (!sought)
        dl_iterate_phdr(note_library, search);
    else if (search)
        note_misses(sought, search);
}

__attribute__((constructor)) static void before_main(int count, char **arguments) {
    start();
    NEXT(write); /* It may first be called in a signal handler. */
    prepare_stream(STDOUT_FILENO);
    prepare_stream(STDERR_FILENO);
    char **setting = find_variable(environ, FOREIGN_VARIABLE);
    if (setting) {
        const char *path = strchr(*setting, '=') + 1;
        drop_variable(setting);
        note_constants(path);
        run_foreign(path, arguments);
    }
    int error = errno;
    if (is_observed())
        note_loaded_libraries();
    if (is_observed() && own_call)
        note_look(AT_FDCWD, (char *)getauxval(AT_EXECFN), READS);
    if (is_viewing() || (is_observed() && own_call))
        note_libraries(NULL);
    errno = error;
}

static __attribute__((noinline)) const char *library_in_view(const char *path) {
    static __thread char *kept;
    Place place;
    if (is_observed()) {
        redirect_libc();
        note_library_file(path ? path : "");
    }
    char sought[NAME_MAX + 2];
    if (path && *path && !strchr(path, '/') && is_viewing()) {
        snprintf(sought, sizeof sought, "/%s", path);
        note_libraries(sought);
    }
    if (!path || !strchr(path, '/') || path[0] == '$' ||
        look(&place, AT_FDCWD, path, FOLLOW, LOADED) < 0)
        return path;
    if (is_observed())
        note_look(AT_FDCWD, path, READS);
    if (place.side == OUTSIDE || !strcmp(place.path, path))
        return path;
    free(kept);
    return kept = strdup(place.path);
}

/* This must end in a jump: the loader finds the caller's run path from the return address. */
void *dlopen(const char *path, int flags) {
    path = library_in_view(path);
    has_loaded = true; /* The libraries that it needs are known at this thread's next call. */
    return NEXT(dlopen)(path, flags);
}

/* AddressSanitizer would refuse to run behind a preloaded library. */
const char *__asan_default_options(void) { return "verify_asan_link_order=0"; }

static int add_fortran_runtime(struct dl_phdr_info *loaded, size_t size, void *context) {
    const char **names = context;
    if (strstr(loaded->dlpi_name, "libgfortran")) {
        while (*names)
            names++;
        *names = loaded->dlpi_name;
    }
    return 0;
}

/* Writes out what C and Fortran hold back until the exit. Wheels bring Fortran runtimes of their
 * own. */
void tessel_view_flush(void) {
    const char *names[256] = {0};
    flush_streams();
    fflush(NULL);
    dl_iterate_phdr(add_fortran_runtime, names);
    for (const char **name = names; *name; name++) {
        void *runtime = NEXT(dlopen)(*name, RTLD_LAZY | RTLD_NOLOAD);
        void (*flush)(int *unit) = runtime ? dlsym(runtime, "_gfortran_flush_i4") : NULL;
        if (flush)
            flush(NULL);
    }
}
