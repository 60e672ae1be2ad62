/* The observer's way in: each system call, from a hook or from the tracer, and each process. */
#include "view.h"

#include "observer.h"

#include <pthread.h>

enum { FIRST_HOLD = 100 }; /* Above the descriptors that programs choose by number. */

THREADS_OWN int log_pauses;
THREADS_OWN int own_looks; /* While Tessel itself looks, what it asks about is not noted. */
THREADS_OWN long childs_call; /* The recorded call that this thread's new programs belong to. */
bool is_script;               /* Or a fork of it. */

/* A task's view is a transaction already, so a script that it runs has an empty log. */
bool is_observed(void) {
    return !is_viewing() && head && !head->finished && !log_pauses;
}

static int before_opening(Call *call, int at, const char *path, int flags) {
    if (!path || (flags & O_TMPFILE) == O_TMPFILE)
        return 0;
    if (flags & (O_PATH | O_DIRECTORY) || !(flags & (O_ACCMODE | O_CREAT | O_TRUNC)))
        return note_look(at, path, flags & (O_PATH | O_DIRECTORY) ? ASKS : READS), 0;
    call->flags = flags;
    return *path ? before_open(call, at, path, flags) : 0;
}

static int before_path_call(Call *call, const PathCall *kind, const long with[6]) {
    if (kind->action == IS_MISSING)
        return fail(ENOSYS);
    int at = kind->at < 0 ? AT_FDCWD : with[kind->at], flags = flags_of_call(kind, with);
    int second_at = kind->second_at < 0 ? AT_FDCWD : with[kind->second_at];
    const char *path = (char *)with[kind->path], *second = (char *)with[kind->second_path];
    bool is_named = path && *path;
    call->wanted.at = at, call->wanted.path = path;
    switch (kind->action) {
    case OPENS:
        return before_opening(call, at, path, flags);
    case LOOKS:
    case LOOKS_AT_LINK:
    case READS_LINK:
        note_look(at, path, kind->action == LOOKS && FOLLOWING(flags) == FOLLOW ? ASKS : ASKS_LINK);
        if (!own_looks)
            note_presence(at, path);
        return 0;
    case EXECUTES:
        note_look(at, path, READS);
        note_program(path);
        return 0;
    case MAKES:
        if (kind->number == SYS_mkdir || kind->number == SYS_mkdirat)
            call->wanted.path = NULL; /* To find that its parent must be made first is no look. */
        return is_named ? before_making(call, at, path, false) : 0;
    case CHANGES:
        if (kind->number == SYS_truncate)
            return is_named ? before_truncation(call, path, with[1]) : 0;
        return is_named || at != AT_FDCWD ? before_describing(call, at, path, FOLLOWING(flags)) : 0;
    case UNLINKS:
    case REMOVES_FOLDER:
        return is_named ? before_removal(call, at, path, flags & AT_REMOVEDIR) : 0;
    case RENAMES:
        return is_named && second && *second ? before_rename(call, at, path, second_at, second, flags) : 0;
    case LINKS:
        return second && *second ? before_link(call, at, path, flags & AT_SYMLINK_FOLLOW ? FOLLOW : NO_FOLLOW,
                                                second_at, second) : 0;
    default:
        return 0;
    }
}

static int before_file_call(Call *call, const FileCall *kind, const long with[6]) {
    if (kind->action == CLOSES)
        before_close(with[0]);
    else if (kind->action == DESCRIBES)
        return before_describing(call, with[0], NULL, NO_FOLLOW);
    else if (subject && kind->action <= COPIES)
        before_expected_write(call, with[kind->file]);
    else if (kind->action != SYNCS)
        return before_write(call, kind, with);
    return 0;
}

/* Returns -1 if the call must fail. */
int begin_call(Call *call, long number, const long with[6]) {
    const FileCall *file_call = find_file_call(number);
    const PathCall *path_call = file_call ? NULL : find_path_call(number);
    int error = errno, result = 0;
    *call = (Call){.tries = call->tries, .was_busy = call->was_busy};
    if (has_loaded)
        note_loaded_libraries();
    if (file_call) {
        result = before_file_call(call, file_call, with);
    } else if (path_call) {
        result = before_path_call(call, path_call, with);
    } else if (number == SYS_getdents64) {
        note_look(with[0], ".", LISTS);
    } else if (number == SYS_opendir) {
        note_look(call->wanted.at = with[0], call->wanted.path = (char *)with[1], LISTS);
    } else if (number == SYS_expected_write) {
        before_expected_write(call, with[0]);
    } else if (number == SYS_ioctl) {
        result = before_cloning(call, with);
    } else if (number == SYS_connect) {
        note_connection(call, with[0], (struct sockaddr *)with[1], with[2]);
    }
    if (call->is_tracked && result == 0)
        take_lease(call);
    errno = result < 0 ? errno : error;
    return result;
}

/* For a call whose result will never be known. Its records stay as they are. */
void abandon_call(Call *call) {
    if (call->holds_lock)
        give_log_lock();
    *call = (Call){.tries = call->tries, .was_busy = call->was_busy};
}

bool end_call(Call *call, long result) {
    int error = errno;
    if (call->ending == ENDS_OPEN)
        after_open(call, result);
    else if (call->ending == ENDS_NAMING)
        after_naming(call, result);
    else if (call->ending == ENDS_CONNECTION)
        after_connection(call, result < 0 && error == ECONNREFUSED);
    else if (call->ending == ENDS_DESCRIBING)
        after_describing(call);
    else if (call->ending == ENDS_MAPPING)
        after_mapping(call, result);
    else if (call->ending == ENDS_TRUNCATION)
        after_truncation(AT_FDCWD, call->path);
    else if (call->ending != ENDS_SIMPLY)
        after_write(call, result);
    if (call->writing && (call->ending == ENDS_OPEN || call->ending == ENDS_TRUNCATION))
        call->writing->process = 0;
    if (call->flags && result >= 0 && (subject || result == STDOUT_FILENO || result == STDERR_FILENO))
        expect_any_writes(result, call->flags);
    if (result < 0 && error == ENOENT && !own_looks)
        note_miss(call->wanted.at, call->wanted.path);
    bool is_tracked = call->is_tracked;
    abandon_call(call);
    bool repeats = result < 0 && is_tracked && make_room(-error, &call->tries);
    if (result < 0 && is_tracked && error == ETXTBSY && !call->was_busy)
        repeats = call->was_busy = true;
    errno = error;
    return repeats;
}

/* Programs. */

/* The mappings that show a process to be alive end at `exec`, so descriptors bridge the gap. */
void hold_run(int holds[2]) {
    long call = own_call ? own_call : childs_call;
    for (int at = 0; at < 2; at++) {
        int file = !at ? hold_file("alive", 0) : call ? hold_file("call", call) : -1;
        holds[at] = RAW(fcntl, file, F_DUPFD, FIRST_HOLD);
        RAW(close, file);
    }
}

void release_run(const int holds[2]) {
    RAW(close, holds[0]);
    RAW(close, holds[1]);
}

void write_log_address(char *text, const int holds[2]) {
    sprintf(text, LOG_VARIABLE "=%ld %d %d %s", own_call ? own_call : childs_call, holds[0], holds[1], run_folder());
}

static const char *reason_to_be_unseen(const char *path) {
    struct statx status;
    if (describe(AT_FDCWD, path, 0, &status))
        return NULL;
    if ((status.stx_mode & S_ISUID && status.stx_uid != getuid()) || geteuid() != getuid() ||
        (status.stx_mode & S_ISGID && status.stx_gid != getgid()) || getegid() != getgid() ||
        (getuid() && RAW(getxattr, path, "security.capability", NULL, 0) > 0) || geteuid() != shared->user)
        return "it has other rights than the script";
    if (RAW(faccessat, AT_FDCWD, path, R_OK))
        return "it cannot be read";
    if (RAW(faccessat, AT_FDCWD, library_path(), R_OK) || RAW(faccessat, AT_FDCWD, run_folder(), W_OK))
        return "Tessel's files are out of its reach";
    return NULL;
}

/* Before a program starts. If it cannot be observed, that is noted. */
bool can_observe(const char *path) {
    const char *reason = reason_to_be_unseen(path);
    if (reason) {
        note_unseen(path, reason);
        expect_inherited_writes();
    }
    return !reason;
}

static int expect_if_inherited(const struct dirent64 *entry, void *context) {
    if (!is_dots(entry->d_name) && !RAW(fcntl, atoi(entry->d_name), F_GETFD))
        expect_unseen_writes(atoi(entry->d_name), atoi(entry->d_name) > STDERR_FILENO);
    return 0;
}

void expect_inherited_writes(void) { each_entry("/proc/self/fd", expect_if_inherited, NULL); }

/* As a program starts. If the run's folder has gone, its job is over. */
void join_log(const char *address) {
    int holds[2], error = errno;
    char *rest;
    own_call = strtol(address, &rest, 10);
    holds[0] = strtol(rest, &rest, 10);
    holds[1] = strtol(rest, &rest, 10);
    int failure = -open_logs(rest + 1, LATER);
    release_run(holds);
    if (failure && failure != ENOENT) {
        fprintf(stderr, "tessel: %s cannot open the job's undo log in %s: %s\n",
                program_invocation_short_name, rest + 1, strerror(failure));
        _exit(126);
    }
    redirect_streams();
    expect_unseen_writes(STDOUT_FILENO, false);
    expect_unseen_writes(STDERR_FILENO, false);
    errno = error;
}

/* The rest is for `observer.py`. */

extern FILE *_IO_list_all;

static void leave_if_paused(void) {
    has_loaded = false; /* Another thread may have held the loader's lock. */
    if (log_pauses)
        close_logs();
}

static void exempt_output(int file) {
    struct statx status;
    if (!describe(file, "", 0, &status) && S_ISREG(status.stx_mode))
        inode_of(&status)->is_output = true;
}

/* Returns 0 or an error's number. */
int tessel_log_attach(const char *run, const char *library) {
    if (head && !is_script)
        note_unseen(program_invocation_name, "it is a Tessel job with a log of its own");
    close_logs();
    int error = join_process(library);
    if (error)
        return error;
    redirect_streams();
    static bool minds_forks;
    minds_forks = minds_forks || !pthread_atfork(NULL, NULL, leave_if_paused);
    own_call = 0;
    is_script = may_hold_locks = has_loaded = true;
    error = -open_logs(run, FIRST);
    if (!error && take_log_lock()) {
        shared->script = getpid();
        exempt_output(STDOUT_FILENO);
        exempt_output(STDERR_FILENO);
        give_log_lock();
    }
    return error;
}

/* For what was opened before the run, and is written with no call. */
void tessel_log_adopt_streams(void) {
    for (FILE *stream = _IO_list_all; stream; stream = stream->_chain)
        expect_unseen_writes(stream->_fileno, true);
}

/* For a process that belongs to no run, so that it can ask the next function. */
bool tessel_log_look_on(const char *run) {
    if (head && !head->finished)
        return false;
    close_logs();
    own_call = 0;
    return !open_logs(run, ONLOOKER);
}

/* Whether someone else has put this into a folder that the run made or moved in. */
static bool is_added(const Site *site) {
    return site->is_tracked && site->self.stx_mode && !find_inode(&site->self) &&
           is_own_folder(&site->folder) &&
           (!name_of(site)->is_awaited || (S_ISREG(site->self.stx_mode) && site->self.stx_size));
}

bool tessel_log_has_changed(const char *path, bool or_added) {
    Site site;
    if (!take_log_lock())
        return false;
    bool is_found = !find_site(&site, AT_FDCWD, path, NO_FOLLOW);
    if (is_found)
        settle_cut_write(&site);
    /* Asking for a holder would make a stranger's folder known, and hide it from the next question. */
    bool has_changed = is_found &&
                       ((find_inode(&site.folder) && has_other_holder(&site)) ||
                        has_other_content(&site) || is_added(&site));
    if (has_changed && !or_added)
        has_changed = has_other_content(&site)
                          ? !has_only_grown(find_inode(&site.self), site.path, site.self.stx_size)
                          : name_of(&site)->holder > 0;
    give_log_lock();
    return has_changed;
}

void tessel_log_detach(void) { close_logs(); }

void tessel_log_finish(void) {
    if (head && !head->finished)
        head->finished = 1;
}

bool tessel_log_is_joined(void) { return head && !head->finished; }

void tessel_log_pause(int change) { log_pauses += change; }

void tessel_log_own_looks(int change) { own_looks += change; }

void tessel_log_set_mark(long mark) { own_mark = mark; }

void tessel_log_set_call(long call) { childs_call = call; }

void tessel_log_add_rule(const char *prefix, bool is_tracked) {
    if (take_log_lock()) {
        add_rule(prefix, is_tracked);
        give_log_lock();
    }
}

int tessel_log_sync(void) {
    if (!take_log_lock())
        return 0;
    int error = -sync_log();
    give_log_lock();
    return error;
}

bool tessel_log_is_new(const char *path) {
    struct statx status;
    if (describe(AT_FDCWD, path, AT_SYMLINK_NOFOLLOW, &status) || !take_log_lock())
        return true;
    bool is_own = is_new(&status, LOG);
    give_log_lock();
    return is_own;
}

void tessel_log_spare(const char *path) {
    struct statx status;
    if (describe(AT_FDCWD, path, AT_SYMLINK_NOFOLLOW, &status) || !take_log_lock())
        return;
    inode_of(&status)->is_spared = true;
    give_log_lock();
}

void tessel_log_remember(const char *path) {
    struct statx status;
    if (describe(AT_FDCWD, path, AT_SYMLINK_NOFOLLOW, &status) || !take_log_lock())
        return;
    remember_content(inode_of(&status), &status);
    give_log_lock();
}

void tessel_log_look(const char *path, int how) {
    int own = own_looks;
    own_looks = 0; /* It is a task's. */
    note_look(AT_FDCWD, path, how);
    own_looks = own;
    if (how == ASKS || RAW(faccessat, AT_FDCWD, path, F_OK) == -ENOENT)
        note_miss(AT_FDCWD, path);
}

long tessel_log_sight(const char *path, int how, int is_exempt) {
    bool is_tracked = !is_exempt;
    if (is_tracked && take_log_lock()) {
        is_tracked = is_tracked_path(path);
        give_log_lock();
    }
    log_pauses++;
    long sight = sight_of(path, how, is_tracked);
    log_pauses--;
    return sight;
}
