/* Noticing that the node's disk has refused a task's write, whoever then swallows the error.
 *
 * The worker voids such an attempt. Errors on other file systems are the task's own. libc's streams
 * write past the hooks, but remember a failure, which is read before they can forget it.
 */
#include "view.h"

#include "faults.h"

#include <stdio_ext.h>
#include <sys/resource.h>

enum { LONGEST_WRITE = 0x7fff0000 }; /* Linux cuts one off a page short of 2 GiB. */

extern FILE *_IO_list_all;
void _IO_list_lock(void);
void _IO_list_unlock(void);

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

/* The reason for an earlier failure may be gone. EBADF is of reading what is only written. */
static void check_stream(FILE *stream) {
    if (stream && ferror_unlocked(stream) && __fwriting(stream) && errno != EBADF)
        check_refusal(stream->_fileno);
}

/* A stream that another thread has locked is left to it. */
static void finish_stream(FILE *stream) {
    if (ftrylockfile(stream))
        return;
    if (__fpending(stream) && is_nodes_file(stream->_fileno))
        NEXT(fflush_unlocked)(stream);
    check_stream(stream);
    funlockfile(stream);
}

__attribute__((destructor)) void flush_streams(void) {
    if (!is_viewing())
        return;
    _IO_list_lock();
    for (FILE *stream = _IO_list_all; stream; stream = stream->_chain)
        finish_stream(stream);
    _IO_list_unlock();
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
    size_t written = NEXT(fwrite)(data, size, count, stream);
    if (written < count)
        check_stream(stream);
    return written;
}

int fclose(FILE *stream) {
    bool is_ours = __fwriting(stream) && is_nodes_file(stream->_fileno);
    if (is_ours)
        check_stream(stream);
    int result = NEXT(fclose)(stream);
    if (result && is_ours && is_disk_error(errno))
        note_fault(errno);
    return result;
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
