/* Starting programs. Whatever environment one is given, it gets this library, and the address of
 * the view or of the undo log, which `start.c` takes out again before the program can see them. */
#include "view.h"

#include "faults.h"
#include "jail.h"
#include "libraries.h"
#include "observer.h"
#include "variables.h"

#include <spawn.h>

enum { MAX_SCRIPTS = 4, SETTINGS = 6, SETTING_BYTES = 2 * PATH_MAX };

typedef struct {
    pid_t *child;
    const posix_spawn_file_actions_t *actions;
    const posix_spawnattr_t *attributes;
} Spawn;

/* With no `spawn`, the program replaces this one. */
typedef struct {
    char *const *environment;
    const Spawn *spawn;
    int scripts;
    int holds[2]; /* See `hold_run`. */
} Launch;

/* For a libc that cannot change a spawned program's directory: the program then does it itself. */
static __thread struct {
    const posix_spawn_file_actions_t *actions;
    char *setting;
} wanted_directory;

static int count_of(char *const *list) {
    int count = 0;
    while (list && list[count])
        count++;
    return count;
}

static const char *value_of(char *const *environment, const char *name) {
    char **found = find_variable(environment, name);
    return found ? *found + strlen(name) + 1 : NULL;
}

static void set_variable(char **environment, char *setting) {
    size_t length = strcspn(setting, "=") + 1;
    while (*environment && strncmp(*environment, setting, length))
        environment++;
    *environment = setting;
}

/* This library comes last, so that one of the user's sees the script's paths too. */
static void write_preloads(char *text, size_t size, char *const *environment) {
    const char *users = value_of(environment, "LD_PRELOAD");
    snprintf(text, size, "%s%s%s", users ? users : "", users ? ":" : "", library_path());
}

/* The loader passes no hook. So for each folder that it would search, it is first given the one
 * that it could not find: the private one, or the disk's beside a private program. */
static char *add_library_folders(char *end, char *limit, const char *folders,
                                 const Place *program) {
    for (size_t length; folders && *folders; folders += length + (folders[length] == ':')) {
        char folder[PATH_MAX];
        Place place;
        struct stat status;
        length = strcspn(folders, ":");
        int origin = !strncmp(folders, "$ORIGIN", 7)     ? 7
                     : !strncmp(folders, "${ORIGIN}", 9) ? 9
                                                         : 0;
        int start = origin ? strrchr(program->name, '/') - program->name : 0;
        snprintf(folder, sizeof folder, "%.*s%.*s", start, program->name, (int)length - origin,
                 folders + origin);
        if (resolve(&place, AT_FDCWD, *folder ? folder : ".", FOLLOW) < 0 || place.side == OUTSIDE)
            continue;
        if (end + 2 * strlen(place.private) + 2 >= limit)
            break;
        if (status_of(place.private, &status))
            end += sprintf(end, "%s:", place.private);
        if (place.side == DISK && (origin ? program->side == PRIVATE : folder[0] != '/'))
            end += sprintf(end, "%s:", place.name);
    }
    return end;
}

/* Workers tell gfortran not to buffer what tasks print. That must not reorder a program's log. */
static void drop_fortran_setting(char **environment, const Spawn *spawn) {
    char **setting = find_variable(environment, "GFORTRAN_UNBUFFERED_PRECONNECTED"),
         output[PATH_MAX];
    if (!setting || !strstr(*setting, "tessel"))
        return;
    bool is_redirected = spawn && spawn->actions;
    if (is_redirected || descriptor_path(1, output) < 0 || strncmp(output, "/memfd:stdout", 13))
        memmove(setting, setting + 1, count_of(setting) * sizeof *setting);
}

static int execute(const char *path, char *const *arguments, char *const *environment,
                   const Spawn *spawn) {
    if (is_observed())
        note_program(path);
    if (spawn)
        return NEXT_OF_VERSION(posix_spawn, "GLIBC_2.15")(
            spawn->child, path, spawn->actions, spawn->attributes, arguments, environment);
    check_streams_before_exec();
    return -RAW(execve, path, arguments, environment);
}

/* `added` is how many bytes LD_LIBRARY_PATH has gained. */
static void write_address(char *text, int added, const int holds[2]) {
    if (is_viewing())
        sprintf(text, VIEW_VARIABLE "=%d,%u %s", added, busy_home(), view_address);
    else
        write_log_address(text, holds);
}

static int execute_in_view(const Place *place, const Program *program, char *const *arguments,
                           const Launch *how) {
    int count = count_of(how->environment);
    const char *folders = value_of(how->environment, "LD_LIBRARY_PATH");
    char *environment[count + SETTINGS], preloads[SETTING_BYTES], address[SETTING_BYTES],
        foreign[SETTING_BYTES];
    char libraries[SETTING_BYTES + (folders ? strlen(folders) : 0)];
    memset(environment, 0, sizeof environment);
    memcpy(environment, how->environment, count * sizeof *environment);
    drop_fortran_setting(environment, how->spawn);
    write_preloads(stpcpy(preloads, "LD_PRELOAD="), sizeof preloads - 16, environment);
    set_variable(environment, preloads);
    char *start = stpcpy(libraries, "LD_LIBRARY_PATH="), *end = start;
    if (program->kind == FOLLOWED && place->name) {
        end = add_library_folders(end, libraries + SETTING_BYTES, folders, place);
        end = add_library_folders(end, libraries + SETTING_BYTES, program->text, place);
    }
    if (end > start) {
        strcpy(folders && *folders ? end : end - 1, folders ? folders : "");
        set_variable(environment, libraries);
    }
    write_address(address, end - start, how->holds);
    set_variable(environment, address);
    if (how->spawn && how->spawn->actions && how->spawn->actions == wanted_directory.actions)
        set_variable(environment, wanted_directory.setting);
    if (program->kind != FOREIGN)
        return execute(place->path, arguments, environment, how->spawn);
    /* A shell loads this library, which then takes the process over. See `foreign.c`. */
    sprintf(foreign, FOREIGN_VARIABLE "=%s", place->path);
    set_variable(environment, foreign);
    return execute("/bin/sh", arguments, environment, how->spawn);
}

static int execute_observed(const Place *place, const Program *program, char *const *arguments,
                            Launch how) {
    if (!can_observe(place->path))
        return execute(place->path, arguments, how.environment, how.spawn);
    hold_run(how.holds);
    int error = execute_in_view(place, program, arguments, &how);
    release_run(how.holds);
    return error;
}

static int launch(const char *path, char *const *arguments, Launch how);

/* The kernel would give the interpreter the real path of its script. */
static int interpret(const char *interpreter, const char *option, const char *script,
                     char *const *arguments, Launch how) {
    int count = count_of(arguments), at = 0;
    const char *longer[count + 4];
    longer[at++] = interpreter;
    if (*option)
        longer[at++] = option;
    longer[at++] = script;
    for (int each = 1; each < count; each++)
        longer[at++] = arguments[each];
    longer[at] = NULL;
    return ++how.scripts > MAX_SCRIPTS ? ELOOP : launch(interpreter, (char **)longer, how);
}

/* Returns an error's number, or 0 after a spawn. */
static int launch(const char *path, char *const *arguments, Launch how) {
    Place place;
    Program program;
    note_environment(how.environment);
    check_sealed_program();
    if (!is_viewing() && !is_observed())
        return execute(path, arguments, how.environment, how.spawn);
    if (look(&place, AT_FDCWD, path, FOLLOW, EXECUTED) < 0 ||
        KERNEL(faccessat, AT_FDCWD, place.path, X_OK) < 0)
        return errno;
    if (is_viewing() && is_view_out_of_reach() && !may_leave_view(place.path))
        return EPERM;
    if (is_viewing() && place.side == OUTSIDE && *place.path == '/')
        note_quietly(RAN_INSTALLED, place.path);
    inspect(place.path, &program);
    /* While a scout ran the disk's file, the script could not write to it. */
    if (is_jailed() && place.side == DISK && program.kind != SCRIPT && copy_up(&place, 0) < 0)
        return errno;
    if (program.kind != SCRIPT)
        return is_viewing() ? execute_in_view(&place, &program, arguments, &how)
                            : execute_observed(&place, &program, arguments, how);
    char *interpreter = program.text + strspn(program.text, " \t"), *end = strchr(interpreter, 0);
    while (end > interpreter && strchr(" \t", end[-1]))
        *--end = 0;
    char *option = interpreter + strcspn(interpreter, " \t");
    if (*option)
        *option++ = 0;
    if (!is_viewing()) { /* The process can keep its script's name. */
        Program its;
        inspect(interpreter, &its);
        if (its.kind == FOLLOWED)
            return execute_observed(&place, &its, arguments, how);
        note_program(path);
    }
    return *interpreter
               ? interpret(interpreter, option + strspn(option, " \t"), path, arguments, how)
               : ENOEXEC;
}

static int launch_or_shell(const char *path, char *const *arguments, Launch how) {
    int error = launch(path, arguments, how);
    return error == ENOEXEC && !how.spawn ? interpret("/bin/sh", "", path, arguments, how) : error;
}

static int check_program(const char *path) {
    Place place;
    return look(&place, AT_FDCWD, path, FOLLOW, LOOKED) < 0 ? -1 : KERNEL(faccessat, AT_FDCWD, place.path, X_OK);
}

static int search(const char *name, char *const *arguments, Launch how) {
    if (!*name || strchr(name, '/'))
        return launch_or_shell(name, arguments, how);
    const char *folders = value_of(environ, "PATH");
    int failure = ENOENT;
    for (folders = folders ? folders : "/bin:/usr/bin";; folders++) {
        char path[PATH_MAX];
        int length = strcspn(folders, ":");
        snprintf(path, sizeof path, "%.*s%s%s", length, folders, length ? "/" : "", name);
        int error = check_program(path) < 0 ? errno : launch_or_shell(path, arguments, how);
        if (error == EACCES)
            failure = error;
        else if (error != ENOENT && error != ENOTDIR)
            return error;
        if (!*(folders += length))
            return failure;
    }
}

int execve(const char *path, char *const arguments[], char *const environment[]) {
    return fail(launch(path, arguments, (Launch){environment}));
}
int execvpe(const char *name, char *const arguments[], char *const environment[]) {
    return fail(search(name, arguments, (Launch){environment}));
}
int execv(const char *path, char *const arguments[]) { return execve(path, arguments, environ); }
int execvp(const char *name, char *const arguments[]) { return execvpe(name, arguments, environ); }

int fexecve(int file, char *const arguments[], char *const environment[]) {
    char path[32];
    sprintf(path, "/proc/self/fd/%d", file);
    return execve(path, arguments, environment);
}

#define WITH_LIST(name, function, environment)                                                     \
    int name(const char *path, const char *first, ...) {                                           \
        va_list rest;                                                                              \
        int count = 1;                                                                             \
        for (va_start(rest, first); va_arg(rest, char *);)                                         \
            count++;                                                                               \
        char *arguments[count + 1];                                                                \
        va_start(rest, first);                                                                     \
        for (int at = 0; at <= count; at++)                                                        \
            arguments[at] = at ? va_arg(rest, char *) : (char *)first;                             \
        return function(path, arguments, environment);                                             \
    }

WITH_LIST(execl, execve, environ)
WITH_LIST(execlp, execvpe, environ)
WITH_LIST(execle, execve, va_arg(rest, char **))

int posix_spawn(pid_t *child, const char *path, const posix_spawn_file_actions_t *actions,
                const posix_spawnattr_t *attributes, char *const arguments[],
                char *const environment[]) {
    if (ANNOUNCE(STARTING, AT_FDCWD, path) < 0)
        return errno;
    return launch(path, arguments, (Launch){environment, &(Spawn){child, actions, attributes}});
}

int posix_spawnp(pid_t *child, const char *name, const posix_spawn_file_actions_t *actions,
                 const posix_spawnattr_t *attributes, char *const arguments[],
                 char *const environment[]) {
    if (ANNOUNCE(STARTING, AT_FDCWD, name) < 0)
        return errno;
    return search(name, arguments, (Launch){environment, &(Spawn){child, actions, attributes}});
}

static __thread const posix_spawn_file_actions_t *moving_actions;

/* libc's child opens a file unseen, so it is made or emptied now. Returns the flags for the child. */
static int open_ahead(int target, const char *path, int flags, mode_t mode) {
    struct stat status;
    if (KERNEL(newfstatat, AT_FDCWD, path, &status, 0) == 0 && !S_ISREG(status.st_mode))
        return flags;
    int file = KERNEL(openat, AT_FDCWD, path, flags | O_CLOEXEC, mode);
    expect_unseen_writes(file, true);
    close(file);
    /* The child empties it again. So only its size is known. */
    struct statx emptied;
    if (flags & O_TRUNC && (target == STDOUT_FILENO || target == STDERR_FILENO) &&
        !describe(AT_FDCWD, path, 0, &emptied) && take_log_lock()) {
        inode_of(&emptied)->time = 0;
        give_log_lock();
    }
    return file < 0 ? flags : flags & ~O_EXCL;
}

int posix_spawn_file_actions_addopen(posix_spawn_file_actions_t *actions, int file,
                                     const char *path, int flags, mode_t mode) {
    Place place;
    if (prepare_open(&place, AT_FDCWD, path, flags, NULL) < 0)
        return errno;
    if (is_observed() && actions == moving_actions && *path != '/')
        note_unseen(path, "it is opened for a program as that starts in another folder");
    else if (is_observed())
        flags = open_ahead(file, path, flags, mode);
    return NEXT(posix_spawn_file_actions_addopen)(actions, file, place.path, flags, mode);
}

int posix_spawn_file_actions_addchdir_np(posix_spawn_file_actions_t *actions, const char *path) {
    Place place;
    if (look(&place, AT_FDCWD, path, FOLLOW, LOOKED) < 0)
        return errno;
    moving_actions = actions;
    /* Programs ask at run time whether libc has it, and glibc 2.28 does not. */
    __typeof__(posix_spawn_file_actions_addchdir_np) *next =
        NEXT(posix_spawn_file_actions_addchdir_np);
    if (next || !(is_viewing() || is_observed()))
        return next ? next(actions, place.path) : ENOSYS;
    free(wanted_directory.setting);
    wanted_directory.actions = actions;
    return asprintf(&wanted_directory.setting, DIRECTORY_VARIABLE "=%s", place.path) < 0 ? ENOMEM
                                                                                         : 0;
}

int posix_spawn_file_actions_destroy(posix_spawn_file_actions_t *actions) {
    if (actions == wanted_directory.actions)
        wanted_directory.actions = NULL;
    if (actions == moving_actions)
        moving_actions = NULL;
    return NEXT(posix_spawn_file_actions_destroy)(actions);
}

static char *quote(char *end, const char *text) {
    for (*end++ = '\''; *text; text++)
        end = *text == '\'' ? stpcpy(end, "'\\''") : mempcpy(end, text, 1);
    return stpcpy(end, "'");
}

/* libc starts these two shells with the environment as it is, so each starts another. */
static char *wrap_command(const char *command) {
    char preloads[SETTING_BYTES], address[SETTING_BYTES];
    write_preloads(preloads, sizeof preloads, environ);
    write_address(address, 0, (int[]){-1, -1});
    char *text = malloc(4 * (strlen(command) + strlen(preloads) + strlen(address)) + 128), *end = text;
    if (!text)
        return NULL;
    end = quote(stpcpy(end, "export LD_PRELOAD="), preloads);
    end = stpcpy(quote(stpcpy(end, " "), address), "; exec /bin/sh -c ");
    strcpy(quote(end, command), " sh");
    return text;
}

static bool follows_shell(void) { return is_viewing() || (is_observed() && can_observe("/bin/sh")); }

int system(const char *command) {
    note_environment(environ);
    if (ANNOUNCE(STARTING, AT_FDCWD, command) < 0)
        return -1;
    if (!command || !follows_shell())
        return NEXT(system)(command);
    char *wrapped = wrap_command(command);
    int status = wrapped ? note_status(0, NEXT(system)(wrapped)) : -1;
    free(wrapped);
    return status;
}

FILE *popen(const char *command, const char *mode) {
    note_environment(environ);
    if (ANNOUNCE(STARTING, AT_FDCWD, command) < 0)
        return NULL;
    if (!follows_shell())
        return NEXT(popen)(command, mode);
    char *wrapped = wrap_command(command);
    FILE *stream = wrapped ? NEXT(popen)(wrapped, mode) : NULL;
    free(wrapped);
    return stream;
}
