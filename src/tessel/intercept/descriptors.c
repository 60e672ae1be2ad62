/* Changes that a task makes through a descriptor of a file on the disk.
 *
 * Fortran, HDF5 and SQLite open their inputs for writing. A large one is *lent*: opened only to
 * read, and copied when the kernel first refuses a write. The mark is the descriptor's signal for
 * asynchronous input, which means nothing for a file, and which follows `dup` and `fork`.
 */
#include "view.h"

#include "hidden.h"

#include "faults.h"
#include "jail.h"
#include "logins.h"
#include "observer.h"

#include <aio.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <sys/xattr.h>

enum { LENT_MARK = 61 };

void lend(int descriptor) { KERNEL(fcntl, descriptor, F_SETSIG, LENT_MARK); }

bool is_lent(int descriptor) { return KERNEL(fcntl, descriptor, F_GETSIG) == LENT_MARK; }

static int open_flags(int descriptor) {
    int flags = KERNEL(fcntl, descriptor, F_GETFL);
    return flags >= 0 && is_lent(descriptor) ? flags | O_RDWR : flags;
}

typedef struct {
    const struct stat *old;
    const char *copy;
} Move;

static int move_if_same(const struct dirent64 *entry, void *context) {
    Move *move = context;
    struct stat status;
    int descriptor = atoi(entry->d_name);
    if (is_dots(entry->d_name) || KERNEL(fstat, descriptor, &status) < 0)
        return 0;
    if (status.st_ino != move->old->st_ino || status.st_dev != move->old->st_dev)
        return 0;
    int copy = KERNEL(openat, AT_FDCWD, move->copy, open_flags(descriptor) | O_CLOEXEC);
    if (copy >= 0) {
        KERNEL(lseek, copy, KERNEL(lseek, descriptor, 0, SEEK_CUR), SEEK_SET);
        KERNEL(dup3, copy, descriptor, KERNEL(fcntl, descriptor, F_GETFD) ? O_CLOEXEC : 0);
        KERNEL(close, copy);
    }
    return 0;
}

/* Points this process's descriptors of a file at its copy. */
void move_descriptors(const struct stat *old, const char *copy) {
    each_entry("/proc/self/fd", move_if_same, &(Move){old, copy});
}

/* Before a change through a descriptor: if it is of a file on the disk, makes it one of a copy. */
void prepare_descriptor(int descriptor) {
    char path[PATH_MAX];
    struct stat status;
    Place place;
    if (!is_viewing() || KERNEL(fstat, descriptor, &status) < 0 || !S_ISREG(status.st_mode))
        return;
    if (descriptor_path(descriptor, path) < 0)
        return;
    if (!strncmp(path, "/dev/shm/", 9) && KERNEL(fcntl, descriptor, F_GETFL) & O_ACCMODE &&
        without_root(path) == path)
        return; /* `shm_open` has opened it past the view, and others share it by its name. */
    char *name = without_root(path);
    if (resolve(&place, AT_FDCWD, flags_of(name) & SHARED || is_jailed() ? name : path, NO_FOLLOW) < 0)
        return;
    if (is_borrowed(&place) && place.status.st_ino == status.st_ino)
        copy_up(&place, READ);
    else if (place.side == PRIVATE && place.flags & COPIED) /* By another process. */
        move_descriptors(&status, place.private);
}

/* libc's own streams pass no hook, so they would never `reclaim` it. */
void prepare_stream(int descriptor) {
    if (is_viewing() && is_lent(descriptor))
        prepare_descriptor(descriptor);
}

/* After a call has failed: whether it may work now. */
static bool reclaim(int descriptor) {
    int error = errno;
    bool may_work = (error == EBADF || error == EINVAL || error == EACCES) && is_lent(descriptor);
    if (may_work)
        prepare_descriptor(descriptor);
    errno = error;
    return may_work;
}

/* `wanted` is how many bytes it must write, or 0. */
#define SYS_pwrite SYS_pwrite64
#define WRITING(type, name, wanted, parameters, ...)                                               \
    type name parameters {                                                                         \
        note_printing(file, 1);                                                                    \
        type result = OBSERVED(NEXT(name)(__VA_ARGS__), name, __VA_ARGS__);                        \
        if (result < 0 && reclaim(file))                                                           \
            result = NEXT(name)(__VA_ARGS__);                                                      \
        if (result < 0)                                                                            \
            check_file(file);                                                                      \
        check_count(file, result, wanted);                                                         \
        note_printing(file, -1);                                                                   \
        return result;                                                                             \
    }

static size_t size_of(const struct iovec *parts, int count) {
    size_t size = 0;
    while (count > 0)
        size += parts[--count].iov_len;
    return size;
}

#define REACHED(at) (reach_in_old_file(file, at), (at))
#define ALL_PARTS (result < 0 ? 0 : size_of(parts, count))
#define ONE_PART (&(struct iovec){(void *)data, size})
#define PRINTED(parts) count_printed(file, parts, result)

WRITING(ssize_t, write, (note_written(file, data, result), PRINTED(ONE_PART), size),
        (int file, const void *data, size_t size), file, touched(data, size), size)
WRITING(ssize_t, pwrite, size, (int file, const void *data, size_t size, off_t at), file,
        touched(data, size), size, REACHED(at))
WRITING(ssize_t, writev, (PRINTED(parts), ALL_PARTS), (int file, const struct iovec *parts, int count), file,
        touched_parts(parts, count), count)
WRITING(ssize_t, pwritev, ALL_PARTS, (int file, const struct iovec *parts, int count, off_t at),
        file, touched_parts(parts, count), count, REACHED(at))
WRITING(ssize_t, pwritev2, ALL_PARTS,
        (int file, const struct iovec *parts, int count, off_t at, int flags), file,
        touched_parts(parts, count), count, REACHED(at), flags)
WRITING(ssize_t, sendfile, 0, (int file, int from, off_t *at, size_t size), file, from, at, size)
WRITING(ssize_t, copy_file_range, 0,
        (int from, off64_t *from_at, int file, off64_t *at, size_t size, unsigned flags), from,
        from_at, file, at, size, flags)
WRITING(int, ftruncate, 0, (int file, off_t size), file, (cut_old_file(file, size), size))
WRITING(int, fallocate, 0, (int file, int mode, off_t at, off_t size), file, mode,
        REACHED(at + size) - size, size)
ALIAS(pwrite64, pwrite);
ALIAS(pwritev64, pwritev);
ALIAS(pwritev64v2, pwritev2);
ALIAS(sendfile64, sendfile);
ALIAS(ftruncate64, ftruncate);
ALIAS(fallocate64, fallocate);

void *mmap(void *address, size_t size, int protection, int flags, int file, off_t at) {
    long result = KERNEL(mmap, address, size, protection, flags, file, at);
    if (result == -1 && reclaim(file))
        result = KERNEL(mmap, address, size, protection, flags, file, at);
    if (result != -1 && flags & MAP_SHARED && !(flags & MAP_ANONYMOUS) && is_observed() &&
        RAW(fcntl, file, F_GETFL) & O_ACCMODE)
        saw_shared_mapping(result, size);
    return (void *)result;
}
ALIAS(mmap64, mmap);

int ioctl(int file, unsigned long request, ...) {
    va_list rest;
    va_start(rest, request);
    void *argument = va_arg(rest, void *);
    va_end(rest);
    return KERNEL(ioctl, file, request, argument);
}

int fcntl(int file, int command, ...) {
    va_list rest;
    va_start(rest, command);
    void *argument = va_arg(rest, void *);
    va_end(rest);
    if (command == F_GETFL)
        return open_flags(file);
    bool waits = command == F_SETLKW || command == F_OFD_SETLKW;
    may_hold_locks |= command == F_SETLK || command == F_SETLKW;
    if ((waits || command == F_SETLK || command == F_OFD_SETLK) && check_lock(file, waits) < 0)
        return -1;
    if (is_speculative() && (waits || command == F_SETLK || command == F_OFD_SETLK)) {
        prepare_stream(file);
        check_speculative_descriptor(file);
    }
    int result = KERNEL(fcntl, file, command, argument); /* A lock for writing may be refused. */
    return result < 0 && errno == EBADF && reclaim(file) ? KERNEL(fcntl, file, command, argument)
                                                         : result;
}
ALIAS(fcntl64, fcntl);

/* The kernel allows these on a descriptor that only reads, or libc goes on to write unseen. */
#define CHANGING(type, name, after, parameters, ...)                                               \
    type name parameters {                                                                         \
        prepare_descriptor(file);                                                                  \
        check_speculative_descriptor(file);                                                        \
        note_cut(file);                                                                            \
        return after(file, OBSERVED(NEXT(name)(file, __VA_ARGS__), fchmod, file));                 \
    }

int owned(int file, int result) {
    if (result == 0 && is_viewing())
        add_state(HAS_OWNERS);
    return result;
}

int fchmod(int file, mode_t mode) {
    prepare_descriptor(file);
    note_cut(file);
    int result = prepare_mode_by_descriptor(file, mode);
    return result == FOR_KERNEL ? KERNEL(fchmod, file, mode) : result;
}

int futimens(int file, const struct timespec times[2]) {
    prepare_descriptor(file);
    check_speculative_descriptor(file);
    note_cut(file);
    int result = is_jailed() ? KERNEL(utimensat, file, NULL, times, 0)
                             : OBSERVED(NEXT(futimens)(file, times), fchmod, file);
    return age_canary_by_descriptor(file, result);
}

CHANGING(int, fchown, owned, (int file, uid_t user, gid_t group), user, group)
CHANGING(int, futimes, age_canary_by_descriptor, (int file, const struct timeval times[2]), times)
CHANGING(int, fsetxattr, owned,
         (int file, const char *name, const void *value, size_t size, int flags), name, value, size, flags)
CHANGING(int, fremovexattr, owned, (int file, const char *name), name)

int posix_fallocate(int file, off_t at, off_t size) {
    prepare_descriptor(file);
    reach_in_old_file(file, at + size);
    int error = 0;
    if (OBSERVED((error = NEXT(posix_fallocate)(file, at, size)) ? fail(error) : 0, fallocate, file,
                 0, at, size) == 0)
        return 0;
    check_file(file);
    return errno;
}
ALIAS(posix_fallocate64, posix_fallocate);

FILE *fdopen(int file, const char *mode) {
    if (strpbrk(mode, "wa+"))
        prepare_stream(file);
    FILE *stream = NEXT(fdopen)(file, mode);
    if (stream && strpbrk(mode, "wa+"))
        expect_unseen_writes(file, strchr(mode, '+'));
    return stream;
}

/* libc's own streams write to the standard descriptors. */
static int copied(int result) {
    if (result == STDOUT_FILENO || result == STDERR_FILENO) {
        prepare_stream(result);
        expect_unseen_writes(result, false);
    }
    return result;
}

int dup(int file) { return copied(KERNEL(dup, file)); }
int dup3(int file, int copy, int flags) { return copied(KERNEL(dup3, file, copy, flags)); }
int dup2(int file, int copy) {
    return file != copy ? dup3(file, copy, 0) : KERNEL(fcntl, file, F_GETFD) < 0 ? -1 : copy;
}

/* So do its threads for asynchronous output. */
static void expect_request(Call *call, const struct aiocb *request) {
    if (!is_observed())
        return;
    expect_unseen_range(request->aio_fildes, request->aio_offset, request->aio_nbytes);
    const struct sigevent *event = &request->aio_sigevent;
    /* A handler may free the request, so then it is not waited for, and a resume may ask. */
    if (event->sigev_notify == SIGEV_NONE || (event->sigev_notify == SIGEV_SIGNAL && !event->sigev_signo))
        before_expected_write(call, request->aio_fildes);
}

static void await_request(Call *call, const struct aiocb *request, int result) {
    if (call->ending != ENDS_WRITE)
        return;
    while (!result && NEXT(aio_suspend)(&request, 1, NULL) && errno == EINTR) {}
    end_call(call, 0);
}

int aio_write(struct aiocb *request) {
    Call call = {0};
    expect_request(&call, request);
    int result = NEXT(aio_write)(request);
    await_request(&call, request, result);
    return result;
}
ALIAS(aio_write64, aio_write);

int lio_listio(int mode, struct aiocb *const requests[], int count, struct sigevent *event) {
    Call *calls = calloc(count > 0 ? count : 1, sizeof *calls);
    if (!calls)
        return fail(EAGAIN);
    bool notifies = mode != LIO_WAIT && event && event->sigev_notify != SIGEV_NONE;
    for (int at = 0; at < count; at++)
        if (requests[at] && requests[at]->aio_lio_opcode == LIO_WRITE)
            expect_request(&calls[at], requests[at]);
    int result = NEXT_OF_VERSION(lio_listio, "GLIBC_2.4")(mode, requests, count, event);
    for (int at = 0; at < count; at++)
        await_request(&calls[at], notifies ? NULL : requests[at], result || notifies);
    free(calls);
    return result;
}
ALIAS(lio_listio64, lio_listio);
