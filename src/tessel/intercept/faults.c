/* Noticing that the node's disk has refused a task's write, whoever then swallows the error.
 *
 * The worker voids such an attempt. Errors on other file systems are the task's own. libc's streams
 * write past the hooks, but remember a failure, which is read before they can forget it.
 */
#include "view.h"

#include "hidden.h"

#include "faults.h"
#include "observer.h"

#include <aio.h>
#include <stdio_ext.h>
#include <sys/resource.h>
#include <sys/statfs.h>
#include <time.h>

enum { FULL_BYTES = 64 * 1024 }; /* `faults.py` has the same number. */

extern FILE *_IO_list_all;
void _IO_list_lock(void);
void _IO_list_unlock(void);
int __vdprintf_chk(int file, int level, const char *format, va_list rest);

bool is_disk_error(int error) {
    return error == ENOSPC || error == EDQUOT || error == EIO || error == EROFS ||
           error == ESTALE || error == EUCLEAN;
}

static bool is_nodes_file(int descriptor) {
    int error = errno;
    struct stat status;
    bool is_ours = is_viewing() && KERNEL(fstat, descriptor, &status) == 0 &&
                   S_ISREG(status.st_mode) && is_on_nodes_disk(&status);
    errno = error;
    return is_ours;
}

static bool is_disk_full(void) {
    struct statfs disk;
    return is_viewing() && KERNEL(statfs, view_root(), &disk) == 0 &&
           disk.f_blocks && disk.f_bavail * disk.f_frsize < FULL_BYTES;
}

/* As a program or a task ends. Mappings and untraced programs write past every hook. */
void check_disk(void) {
    if (is_disk_full())
        note_fault(ENOSPC);
}

void check_file(int descriptor) {
    if (is_disk_error(errno) && is_nodes_file(descriptor))
        note_fault(errno);
}

void check_path(const char *path) {
    if (is_disk_error(errno) && is_viewing() && path &&
        !strncmp(path, view_root(), strlen(view_root())))
        note_fault(errno);
}

void check_system_call(long number, const long with[6]) {
    const PathCall *call = find_path_call(number);
    if (call && call->path >= 0)
        check_path((char *)with[call->second_path ? call->second_path : call->path]);
    else if (number == SYS_sendfile || number == SYS_write || number == SYS_pwrite64)
        check_file(with[0]);
}

/* A failure is the task's own if it limits its files' size. */
static void check_refusal(int descriptor) {
    struct rlimit limit;
    if (is_nodes_file(descriptor) && !getrlimit(RLIMIT_FSIZE, &limit) &&
        limit.rlim_cur == RLIM_INFINITY)
        note_fault(is_disk_error(errno) ? errno : ENOSPC);
}

/* A disk that fills up first takes a part, with no error. */
void check_count(int descriptor, ssize_t written, size_t size) {
    if (written >= 0 && (size_t)written < size && written < LONGEST_WRITE)
        check_refusal(descriptor);
}

/* The reason for an earlier failure may be gone. EBADF is of reading what is only written. A shell's
 * standard error may have failed while it was closed for one command. */
static void check_stream(FILE *stream) {
    if (stream && ferror_unlocked(stream) && __fwriting(stream) && errno != EBADF &&
        (stream != stderr || is_disk_error(errno) || is_disk_full()))
        check_refusal(stream->_fileno);
}

/* For a stream that may have failed long ago on another file, as a shell's does before it redirects. */
static void check_old_stream(FILE *stream) {
    if (ferror_unlocked(stream) && is_disk_full())
        check_stream(stream);
}

/* A stream that another thread has locked is left to it. */
static void finish_stream(FILE *stream, void check(FILE *)) {
    if (ftrylockfile(stream))
        return;
    if (__fpending(stream) && is_nodes_file(stream->_fileno) && NEXT(fflush_unlocked)(stream))
        check_file(stream->_fileno);
    check(stream);
    funlockfile(stream);
}

void finish_stream_before_reopening(FILE *stream) { finish_stream(stream, check_old_stream); }

__attribute__((destructor)) void flush_streams(void) {
    if (!is_viewing())
        return;
    _IO_list_lock();
    for (FILE *stream = _IO_list_all; stream; stream = stream->_chain)
        finish_stream(stream, check_stream);
    _IO_list_unlock();
    check_disk();
}

static pid_t first_process;

__attribute__((constructor)) static void note_process(void) { first_process = KERNEL(getpid); }

/* `exec` forgets them all. It may be called in a signal handler, where no lock can be waited for,
 * so there must be no other thread. A forked child's streams are its parent's. */
void check_streams_before_exec(void) {
    struct stat threads; /* The folder has two links, and one more for each. */
    if (KERNEL(getpid) == first_process && status_of("/proc/self/task", &threads) &&
        threads.st_nlink == 3)
        for (FILE *stream = _IO_list_all; stream; stream = stream->_chain)
            check_old_stream(stream);
}

#define FLUSHING(name)                                                                             \
    int name(FILE *stream) {                                                                       \
        int result = NEXT(name)(stream);                                                           \
        check_stream(stream);                                                                      \
        return result;                                                                             \
    }

FLUSHING(fflush)
FLUSHING(fflush_unlocked)

#define FORGETTING(name)                                                                           \
    void name(FILE *stream) {                                                                      \
        check_stream(stream);                                                                      \
        NEXT(name)(stream);                                                                        \
    }

FORGETTING(clearerr)
FORGETTING(clearerr_unlocked)
FORGETTING(rewind)

/* A program may abort, or leave by `_exit`, as soon as this fails. */
size_t fwrite(const void *data, size_t size, size_t count, FILE *stream) {
    size_t written = NEXT(fwrite)(touched(data, size * count), size, count, stream);
    if (written < count)
        check_stream(stream);
    return written;
}

int fclose(FILE *stream) {
    bool is_ours = __fwriting(stream) && is_nodes_file(stream->_fileno);
    if (is_ours)
        check_stream(stream);
    excuse_if_unread(stream);
    int result = NEXT(fclose)(stream);
    if (result && is_ours && is_disk_error(errno))
        note_fault(errno);
    return result;
}

/* These write through a stream that is gone when they return. */

static int checked_print(int file, int result) {
    if (result < 0)
        check_file(file);
    return result;
}

int vdprintf(int file, const char *format, va_list rest) {
    expect_unseen_writes(file, false);
    return checked_print(file, OBSERVED(NEXT(vdprintf)(file, format, rest), expected_write, file));
}

int __vdprintf_chk(int file, int level, const char *format, va_list rest) {
    expect_unseen_writes(file, false);
    return checked_print(file, OBSERVED(NEXT(__vdprintf_chk)(file, level, format, rest), expected_write, file));
}

int __dprintf_chk(int file, int level, const char *format, ...) {
    va_list rest;
    va_start(rest, format);
    int result = __vdprintf_chk(file, level, format, rest);
    va_end(rest);
    return result;
}

/* Libraries have functions of their own by these two names, with other arguments. So the hooks have
 * libc's versions, and no default one: they replace only what was linked against libc. */
#ifdef __x86_64__
int tessel_dprintf(int file, const char *format, ...) {
    va_list rest;
    va_start(rest, format);
    int result = vdprintf(file, format, rest);
    va_end(rest);
    return result;
}

ssize_t tessel_splice(int from, off64_t *from_at, int file, off64_t *at, size_t size,
                      unsigned flags) {
    ssize_t result = KERNEL(splice, from, from_at, file, at, size, flags);
    if (result < 0)
        check_file(file);
    return result;
}

__asm__(".symver tessel_dprintf, dprintf@GLIBC_2.2.5\n.symver tessel_splice, splice@GLIBC_2.5");
#endif

/* libc's own threads make asynchronous writes. A request may be in the middle of being filled in
 * again, so a short count alone proves nothing. */
static void check_request(const struct aiocb *request, int error) {
    if (request->aio_lio_opcode != LIO_WRITE)
        return;
    bool is_short = !error && (size_t)request->__return_value < request->aio_nbytes;
    if ((is_disk_error(error) || (is_short && is_disk_full())) &&
        is_nodes_file(request->aio_fildes))
        note_fault(error ? error : ENOSPC);
}

/* Before glibc 2.34 it is in librt, which may have been loaded out of this library's sight. */
int aio_error(const struct aiocb *request) {
    __typeof__(aio_error) *next = NEXT(aio_error);
    int error = next ? next(request) : __atomic_load_n(&request->__error_code, __ATOMIC_ACQUIRE);
    check_request(request, error);
    return error;
}
ALIAS(aio_error64, aio_error);

ssize_t aio_return(struct aiocb *request) {
    check_request(request, request->__error_code);
    return request->__return_value;
}
ALIAS(aio_return64, aio_return);

static char *canary_path(char *path) {
    sprintf(path, "%s-canary", view_root());
    return path;
}

/* A cleaner of old files may take a task's for such. See `tessel.worker.files.canary`. */
static void match_canary(const struct stat *file) {
    char canary[ROOT_MAX + 16];
    struct stat status;
    int error = errno;
    if (status_of(canary_path(canary), &status) && file->st_mtime < status.st_mtime)
        KERNEL(utimensat, AT_FDCWD, canary, ((struct timespec[]){file->st_mtim, file->st_mtim}), 0);
    errno = error;
}

enum { AGED = 'A', AGED_LEFT = 'B' }; /* Events. `canary.py` has the same letters and age. */
enum { OLD_SECONDS = 600 };

static bool is_old(const struct stat *file) {
    struct timespec now;
    KERNEL(clock_gettime, CLOCK_REALTIME, &now);
    return file->st_mtime < now.tv_sec - OLD_SECONDS;
}

static void note_if_old(const char *name, const struct stat *status) {
    if (S_ISREG(status->st_mode) && is_old(status) && has_spare_room())
        note_quietly(AGED, name);
}

static void note_leaving(const char *name, const struct stat *status) {
    note_quietly(AGED_LEFT, has_spare_room() ? name : "/");
}

typedef struct {
    const char *path;
    void (*note)(const char *name, const struct stat *status);
} Noting;

static void note_tree(Noting top);

static int note_child(const struct dirent64 *entry, void *context) {
    const Noting *folder = context;
    char path[strlen(folder->path) + strlen(entry->d_name) + 2];
    if (!is_dots(entry->d_name) && sprintf(path, "%s/%s", folder->path, entry->d_name) > 0)
        note_tree((Noting){path, folder->note});
    return 0;
}

static void note_tree(Noting top) {
    struct stat status;
    size_t length = strlen(view_root());
    if (strncmp(top.path, view_root(), length) || top.path[length] != '/' ||
        !status_of(top.path, &status))
        return;
    top.note(top.path + length, &status);
    if (S_ISDIR(status.st_mode))
        each_entry(top.path, note_child, &top);
}

void follow_old_files(const char *path, bool have_come) {
    char canary[ROOT_MAX + 16];
    struct stat status;
    if (status_of(canary_path(canary), &status) && is_old(&status))
        note_tree((Noting){path, have_come ? note_if_old : note_leaving});
}

void excuse_old_file(const char *name) {
    if (has_event(AGED, name))
        note_quietly(AGED_LEFT, name);
}

int age_canary(const char *path, int result) {
    struct stat status;
    if (result == 0 && path && is_viewing() && !strncmp(path, view_root(), strlen(view_root())) &&
        status_of(path, &status)) {
        match_canary(&status);
        if (S_ISREG(status.st_mode))
            note_tree((Noting){path, note_if_old});
    }
    return result;
}

int age_canary_by_descriptor(int descriptor, int result) {
    char path[PATH_MAX];
    note_dating_by_descriptor(descriptor);
    return is_viewing() && descriptor_path(descriptor, path) == 0 ? age_canary(path, result)
                                                                  : result;
}

/* Network file systems report a failed write as late as this. */

int close(int file) {
    bool is_ours = is_nodes_file(file);
    int result = KERNEL(close, file); /* An allocator may be starting, so nothing is looked up. */
    if (result < 0 && is_ours && is_disk_error(errno))
        note_fault(errno);
    return result;
}

#define SYNCING(name)                                                                              \
    int name(int file) {                                                                           \
        int result = NEXT(name)(file);                                                             \
        if (result < 0)                                                                            \
            check_file(file);                                                                      \
        return result;                                                                             \
    }

SYNCING(fsync)
SYNCING(fdatasync)
