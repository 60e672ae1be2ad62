/* libc's functions that take or return a path. Its own calls between them pass no hook, so each
 * needs one. */
#include "view.h"

#include "faults.h"
#include "libraries.h"
#include "logins.h"
#include "observer.h"

#include <netinet/in.h>
#include <sys/inotify.h>
#include <sys/socket.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/time.h>
#include <sys/un.h>
#include <sys/xattr.h>
#include <utime.h>

/* A hook that readies `place`, and then makes its call. */
#define HOOK(type, name, parameters, ready, call)                                                  \
    type name parameters {                                                                         \
        Place place;                                                                               \
        return (ready) < 0 ? (type) - 1 : (call);                                                  \
    }
#define LOOK(at, following)                                                                        \
    (ANNOUNCE(ASKING, at, path) < 0 ? -1 : look(&place, at, path, following, LOOKED))
#define ACCESS(work) (place.side == DISK ? judge_access(place.name, mode, work) : (work))
#define AS_LOOK(at, flags, work) OBSERVED(work, newfstatat, at, place.path, 0, flags)
#define AS_CHANGE(at, flags, work) OBSERVED(work, utimensat, at, place.path, 0, flags)
#define CHANGE(at, following)                                                                      \
    (ANNOUNCE(ASKING, at, path) < 0 ? -1 : prepare_change(&place, at, path, following))
/* For a function whose caller is to be that of its hook. */
#define IN_HOOK static inline __attribute__((always_inline))

/* Opening. */

/* Whether a path names the file that collects what tasks print. Like a pipe, that only grows. */
static bool is_printed(const char *path) {
    char output[PATH_MAX];
    return path &&
           (!strcmp(path, "/dev/stdout") || !strcmp(path, "/dev/fd/1") ||
            !strcmp(path, "/proc/self/fd/1")) &&
           descriptor_path(1, output) >= 0 && !strncmp(output, "/memfd:stdout", 13);
}

/* Takes the `result` of an opening. */
static void saw_opening(const Place *place, int result) {
    if (result >= 0)
        check_opened(place);
    else if (place->side == DISK)
        note_denial(place->name, R_OK, result);
}

static int open_in_view(int at, const char *path, int flags, mode_t mode, const void *caller) {
    Place place;
    bool is_lent = false;
    int result = prepare_open(&place, at, path, flags, &is_lent);
    if (!(flags & O_ACCMODE))
        note_reader(&place, caller);
    if (result < 0)
        return -1;
    if (flags & O_APPEND)
        note_appender(&place, caller);
    if (flags & O_EXCL)
        note_maker(&place, caller);
    note_probe(&place, flags);
    if (is_printed(path))
        flags = (flags & ~O_TRUNC) | O_APPEND;
    int file =
        KERNEL(openat, at, place.path, is_lent ? flags & ~(O_ACCMODE | O_CREAT) : flags, mode);
    saw_opening(&place, file);
    if (is_lent && file >= 0)
        lend(file);
    if (file >= 0 && needs_bait(&place, flags))
        saw_reopening(file);
    if (!(flags & (O_ACCMODE | O_DIRECTORY | O_PATH)))
        note_text(file);
    return file;
}

#define MODE_AFTER(flags)                                                                          \
    ({                                                                                             \
        va_list rest;                                                                              \
        va_start(rest, flags);                                                                     \
        mode_t mode = va_arg(rest, mode_t);                                                        \
        va_end(rest);                                                                              \
        mode;                                                                                      \
    })

int open(const char *path, int flags, ...) {
    return ANNOUNCE(OPENING, AT_FDCWD, path, flags) < 0
               ? -1
               : check_for_pipe(open_in_view(AT_FDCWD, path, flags, MODE_AFTER(flags), CALLER), path);
}
int openat(int at, const char *path, int flags, ...) {
    return ANNOUNCE(OPENING, at, path, flags) < 0
               ? -1
               : check_for_pipe(open_in_view(at, path, flags, MODE_AFTER(flags), CALLER), path);
}
int creat(const char *path, mode_t mode) { return open(path, O_WRONLY | O_CREAT | O_TRUNC, mode); }
ALIAS(open64, open);
ALIAS(__open_2, open);
ALIAS(__open64_2, open);
ALIAS(openat64, openat);
ALIAS(__openat_2, openat);
ALIAS(__openat64_2, openat);
ALIAS(creat64, creat);

static int flags_of_mode(const char *mode) {
    size_t length = strcspn(mode, ",");
    int flags = memchr(mode, '+', length) ? O_RDWR : mode[0] == 'r' ? O_RDONLY : O_WRONLY;
    flags |= mode[0] == 'w' ? O_CREAT | O_TRUNC : mode[0] == 'a' ? O_CREAT | O_APPEND : 0;
    return flags | (memchr(mode, 'x', length) ? O_EXCL : 0);
}

static FILE *open_stream(const char *path, const char *mode, FILE *old) {
    Place place;
    FILE *stream = NULL;
    mode = mode[0] == 'w' && is_printed(path) ? "a" : mode;
    int flags = flags_of_mode(mode);
    if (ANNOUNCE(OPENING, AT_FDCWD, path, flags) < 0 ||
        prepare_open(&place, AT_FDCWD, path, flags, NULL) < 0)
        return NULL;
    if (!(flags & O_ACCMODE))
        note_reader(&place, CALLER);
    OBSERVED((stream = old ? NEXT(freopen)(place.path, mode, old) : NEXT(fopen)(place.path, mode))
                 ? stream->_fileno
                 : -1,
             openat, AT_FDCWD, place.path, flags);
    saw_opening(&place, stream ? 0 : -1);
    check_for_pipe(stream ? stream->_fileno : -1, path);
    if (!stream)
        check_path(place.path);
    else if (flags & O_ACCMODE)
        expect_unseen_writes(stream->_fileno, true);
    else
        note_text(stream->_fileno);
    return stream;
}

FILE *fopen(const char *path, const char *mode) { return open_stream(path, mode, NULL); }

FILE *freopen(const char *path, const char *mode, FILE *stream) {
    finish_stream_before_reopening(stream); /* libc would ignore a failure. */
    return open_stream(path, mode, stream);
}
ALIAS(fopen64, fopen);
ALIAS(freopen64, freopen);

int truncate(const char *path, off_t size) {
    Place place;
    int flags = size ? O_WRONLY : O_WRONLY | O_TRUNC;
    return ANNOUNCE(OPENING, AT_FDCWD, path, O_RDWR) < 0 ||
                   prepare_open(&place, AT_FDCWD, path, flags, NULL) < 0
               ? -1
               : KERNEL(truncate, place.path, size);
}
ALIAS(truncate64, truncate);

/* Looking. Programs that were built before glibc 2.33 call the `__xstat` family. */

IN_HOOK int status_at(int at, const char *path, struct stat *status, int flags) {
    Place place;
    place.side = OUTSIDE;
    before_folder_use(CALLER);
    int result = LOOK(at, FOLLOWING(flags));
    note_reader(&place, CALLER);
    if (result < 0)
        return -1;
    note_module(&place);
    ask_status(&place, at, CALLER);
    note_search_for_module(&place, CALLER);
    result = tell_status(KERNEL(newfstatat, at, place.path, status, flags), status, CALLER);
    return tell_of_folder(result, at, place.path, status);
}

#define STATUS(name, at, flags, ...)                                                               \
    int name(__VA_ARGS__) { return status_at(at, path, status, flags); }

STATUS(fstatat, at, flags, int at, const char *path, struct stat *status, int flags)
STATUS(stat, AT_FDCWD, 0, const char *path, struct stat *status)
STATUS(lstat, AT_FDCWD, AT_SYMLINK_NOFOLLOW, const char *path, struct stat *status)
STATUS(__fxstatat, at, flags, int version, int at, const char *path, struct stat *status, int flags)
STATUS(__xstat, AT_FDCWD, 0, int version, const char *path, struct stat *status)
STATUS(__lxstat, AT_FDCWD, AT_SYMLINK_NOFOLLOW, int version, const char *path, struct stat *status)
ALIAS(fstatat64, fstatat);
ALIAS(stat64, stat);
ALIAS(lstat64, lstat);
ALIAS(__fxstatat64, __fxstatat);
ALIAS(__xstat64, __xstat);
ALIAS(__lxstat64, __lxstat);

int statx(int at, const char *path, int flags, unsigned mask, struct statx *status) {
    Place place;
    if (LOOK(at, FOLLOWING(flags)) < 0)
        return -1;
    ask_status(&place, at, CALLER);
    if (mask && !(mask & ~STATX_MTIME) && place.side != OUTSIDE) {
        note_peek(PEEKED_AT_TIME, &place);
        tessel_view_ask(place.status.st_ino, SURELY_ASKED);
    }
    int result = AS_LOOK(at, flags, NEXT(statx)(at, place.path, flags, mask, status));
    return tell_extended_of_folder(tell_extended_status(result, status, mask), at, place.path, status);
}

HOOK(int, access, (const char *path, int mode), LOOK(AT_FDCWD, FOLLOW),
     ACCESS(KERNEL(faccessat, AT_FDCWD, place.path, mode)))
HOOK(int, faccessat, (int at, const char *path, int mode, int flags), LOOK(at, FOLLOWING(flags)),
     ACCESS(AS_LOOK(at, flags, NEXT(faccessat)(at, place.path, mode, flags))))
int euidaccess(const char *path, int mode) { return faccessat(AT_FDCWD, path, mode, AT_EACCESS); }
ALIAS(eaccess, euidaccess);
HOOK(int, chdir, (const char *path), LOOK(AT_FDCWD, FOLLOW), KERNEL(chdir, place.path))
__attribute__((weak)) void PMIx_Init(void), MPI_Init(void), opal_init(void);
/* MPI asks at each start, but only for the kind of file system. */
HOOK(int, statfs, (const char *path, struct statfs *status), LOOK(AT_FDCWD, FOLLOW),
     (note_room(PMIx_Init || MPI_Init || opal_init ? NULL : place.path), KERNEL(statfs, place.path, status)))
HOOK(int, statvfs, (const char *path, struct statvfs *status), LOOK(AT_FDCWD, FOLLOW),
     (note_room(place.path), NEXT(statvfs)(place.path, status)))
ALIAS(statfs64, statfs);
ALIAS(statvfs64, statvfs);
HOOK(long, pathconf, (const char *path, int name), LOOK(AT_FDCWD, FOLLOW),
     NEXT(pathconf)(place.path, name))
HOOK(int, inotify_add_watch, (int watcher, const char *path, uint32_t mask), LOOK(AT_FDCWD, FOLLOW),
     KERNEL(inotify_add_watch, watcher, place.path, mask))
HOOK(ssize_t, getxattr, (const char *path, const char *name, void *value, size_t size),
     LOOK(AT_FDCWD, FOLLOW),
     (check_speculative_label(&place, name), KERNEL(getxattr, place.path, name, value, size)))
HOOK(ssize_t, lgetxattr, (const char *path, const char *name, void *value, size_t size),
     LOOK(AT_FDCWD, NO_FOLLOW),
     (check_speculative_label(&place, name), KERNEL(lgetxattr, place.path, name, value, size)))
HOOK(ssize_t, listxattr, (const char *path, char *names, size_t size), LOOK(AT_FDCWD, FOLLOW),
     KERNEL(listxattr, place.path, names, size))
HOOK(ssize_t, llistxattr, (const char *path, char *names, size_t size), LOOK(AT_FDCWD, NO_FOLLOW),
     KERNEL(llistxattr, place.path, names, size))

/* Making and removing. `overlay.c` has `unlinkat`, `renameat2` and `linkat`. */

IN_HOOK int make_folder(int at, const char *path, mode_t mode, const void *caller) {
    Place place;
    before_folder_use(caller);
    if (ANNOUNCE(MAKING_FOLDER, at, path) < 0 || prepare_new(&place, at, path) < 0)
        return -1;
    note_maker(&place, caller);
    return KERNEL(mkdirat, at, place.path, mode);
}

int mkdirat(int at, const char *path, mode_t mode) { return make_folder(at, path, mode, CALLER); }
int mkdir(const char *path, mode_t mode) { return make_folder(AT_FDCWD, path, mode, CALLER); }
HOOK(int, symlinkat, (const char *target, int at, const char *path), prepare_new(&place, at, path),
     KERNEL(symlinkat, target, at, place.path))
HOOK(int, __xmknodat, (int version, int at, const char *path, mode_t mode, dev_t *device),
     prepare_new(&place, at, path), KERNEL(mknodat, at, place.path, mode, *device))
int __xmknod(int version, const char *path, mode_t mode, dev_t *device) {
    return __xmknodat(version, AT_FDCWD, path, mode, device);
}
int mknodat(int at, const char *path, mode_t mode, dev_t device) {
    return __xmknodat(0, at, path, mode, &device);
}
int mknod(const char *path, mode_t mode, dev_t device) {
    return mknodat(AT_FDCWD, path, mode, device);
}
int mkfifoat(int at, const char *path, mode_t mode) { return mknodat(at, path, mode | S_IFIFO, 0); }
int mkfifo(const char *path, mode_t mode) { return mkfifoat(AT_FDCWD, path, mode); }
int symlink(const char *target, const char *path) { return symlinkat(target, AT_FDCWD, path); }
int link(const char *from, const char *to) { return linkat(AT_FDCWD, from, AT_FDCWD, to, 0); }
int renameat(int from_at, const char *from, int to_at, const char *to) {
    return renameat2(from_at, from, to_at, to, 0);
}
int rename(const char *from, const char *to) { return renameat2(AT_FDCWD, from, AT_FDCWD, to, 0); }
int unlink(const char *path) { return unlinkat(AT_FDCWD, path, 0); }
int rmdir(const char *path) { return unlinkat(AT_FDCWD, path, AT_REMOVEDIR); }
int remove(const char *path) { return unlink(path) == 0 ? 0 : errno == EISDIR ? rmdir(path) : -1; }

/* Fills in a template's six letters until the name is new. With O_DIRECTORY, it makes a folder. */
static int make_unique(char *template, int suffix, int flags) {
    static const char letters[] = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";
    char *blank = template + strlen(template) - suffix - 6;
    if (suffix < 0 || blank < template || strncmp(blank, "XXXXXX", 6))
        return fail(EINVAL);
    for (;;) {
        unsigned char random[6];
        if (KERNEL(getrandom, random, sizeof random, 0) < 0)
            return -1;
        for (int at = 0; at < 6; at++)
            blank[at] = letters[random[at] % (sizeof letters - 1)];
        int result = flags & O_DIRECTORY
                         ? make_folder(AT_FDCWD, template, 0700, NULL)
                         : open(template, (flags & ~O_ACCMODE) | O_RDWR | O_CREAT | O_EXCL, 0600);
        Place place;
        if (result >= 0 && resolve(&place, AT_FDCWD, template, NO_FOLLOW) == 0 && place.side == PRIVATE)
            note_quietly(CONTENT, place.name);
        if (result >= 0 || errno != EEXIST)
            return result;
    }
}

int mkstemp(char *template) { return make_unique(template, 0, 0); }
int mkostemp(char *template, int flags) { return make_unique(template, 0, flags); }
int mkstemps(char *template, int suffix) { return make_unique(template, suffix, 0); }
int mkostemps(char *template, int suffix, int flags) {
    return make_unique(template, suffix, flags);
}
char *mkdtemp(char *template) {
    return make_unique(template, 0, O_DIRECTORY) < 0 ? NULL : template;
}
ALIAS(mkstemp64, mkstemp);
ALIAS(mkostemp64, mkostemp);
ALIAS(mkstemps64, mkstemps);
ALIAS(mkostemps64, mkostemps);

/* The thread's last socket that got a private path, and the address that was asked for. */
static __thread struct {
    struct sockaddr_un used, asked;
} bound;

/* A socket in one of the disk's folders is used in place. A private path is too long for an
 * address, so its folder is named by a descriptor. */
static int at_address(__typeof__(bind) *call, int socket, const struct sockaddr *address,
                      socklen_t size) {
    struct sockaddr_un named = {0};
    Place place;
    if (address && size > sizeof named.sun_family && address->sa_family == AF_UNIX)
        memcpy(&named, address, size < sizeof named ? size : sizeof named - 1);
    if (resolve(&place, AT_FDCWD, named.sun_path, FOLLOW) < 0 || place.side != PRIVATE)
        return call == NEXT(bind) && *named.sun_path
                   ? OBSERVED(call(socket, address, size), mknodat, AT_FDCWD, named.sun_path)
                   : call(socket, address, size);
    char *name = strrchr(place.private, '/');
    *name++ = 0;
    int folder = KERNEL(openat, AT_FDCWD, place.private, O_PATH | O_CLOEXEC);
    if (folder < 0)
        return -1;
    struct sockaddr_un asked = named;
    snprintf(named.sun_path, sizeof named.sun_path, "/proc/self/fd/%d/%s", folder, name);
    int result = call(socket, &named, sizeof named);
    if (result == 0 && call == NEXT(bind))
        bound = (__typeof__(bound)){named, asked};
    KERNEL(close, folder);
    return result;
}

typedef union {
    struct sockaddr_storage room;
    struct sockaddr_in ip; /* IPv6 has its port in the same place. */
    struct sockaddr_un local;
} Endpoint;

static Endpoint endpoint_of(const struct sockaddr *address, socklen_t size) {
    Endpoint end = {0};
    if (address)
        memcpy(&end, address, size < sizeof end.local ? size : sizeof end.local);
    return end;
}

static bool has_port(const Endpoint *end) {
    return end->room.ss_family == AF_INET || end->room.ss_family == AF_INET6;
}

/* A port, a hash of a path, or 0. */
static uint64_t endpoint_key(const Endpoint *end) {
    uint64_t key = 0;
    if (end->room.ss_family == AF_UNIX)
        for (const char *at = end->local.sun_path; *at; at++)
            key = (key ^ (unsigned char)*at) * 0x100000001b3;
    return has_port(end) ? end->ip.sin_port : key;
}

/* Whether the call only talks to itself there, as a launcher and its ranks do. */
static bool is_own_server(Endpoint end) {
    if (!has_own_server(endpoint_key(&end)))
        return false;
    if (!has_port(&end))
        return true;
    end.ip.sin_port = 0; /* Only this machine's addresses can be bound. */
    int probe = KERNEL(socket, end.room.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0);
    bool is_here = KERNEL(bind, probe, &end, sizeof end) == 0;
    KERNEL(close, probe);
    return is_here;
}

/* CUDA talks to these for any call, and they keep nothing of it. */
static bool is_gpu_daemon(const Endpoint *end) {
    if (end->room.ss_family != AF_UNIX)
        return false;
    const char *path = end->local.sun_path, *pipes = getenv("CUDA_MPS_PIPE_DIRECTORY");
    return strstr(path, "/nvidia-mps/") || strstr(path, "/nvidia-persistenced/") ||
           strstr(path, "/nvidia-fabricmanager/") ||
           (pipes && !strncmp(path, pipes, strlen(pipes)) && !strcmp(basename(path), "control"));
}

int bind(int socket, __CONST_SOCKADDR_ARG address, socklen_t size) {
    if (is_viewing())
        reach_out();
    int result = at_address(NEXT(bind), socket, address.__sockaddr__, size);
    if (result < 0 || !is_viewing())
        return result;
    Endpoint end = endpoint_of(address.__sockaddr__, size);
    size = sizeof end;
    /* A trial would take a fixed port from the call that runs beside it. */
    if (!has_port(&end) || (!end.ip.sin_port && KERNEL(getsockname, socket, &end, &size) == 0))
        note_own_server(endpoint_key(&end));
    return result;
}
int getsockname(int socket, __SOCKADDR_ARG address, socklen_t *size) {
    socklen_t room = size ? *size : 0;
    struct sockaddr_un *named = address.__sockaddr_un__;
    int result = KERNEL(getsockname, socket, named, size);
    if (result == 0 && room >= sizeof *named && *size > sizeof named->sun_family &&
        named->sun_family == AF_UNIX && *bound.used.sun_path &&
        !strcmp(named->sun_path, bound.used.sun_path)) {
        *named = bound.asked;
        *size = sizeof named->sun_family + strlen(named->sun_path) + 1;
    }
    return result;
}
int connect(int socket, __CONST_SOCKADDR_ARG address, socklen_t size) {
    Endpoint end = endpoint_of(is_viewing() ? address.__sockaddr__ : NULL, size);
    bool is_outside = is_viewing() && address.__sockaddr__ && !is_own_server(end);
    if (is_outside && end.room.ss_family != AF_UNIX)
        note_outing();
    bool counts =
        is_viewing() && address.__sockaddr__ && size > sizeof(sa_family_t) &&
        !names_accounts(strndupa(address.__sockaddr_un__->sun_path, size - sizeof(sa_family_t)));
    if (counts) {
        end_if_confined();
        add_state(HAS_CONNECTED);
        if (is_outside)
            note_search_for_server();
    }
    int result = OBSERVED(at_address(NEXT(connect), socket, address.__sockaddr__, size), connect,
                          socket, address.__sockaddr__, size);
    if (counts && is_outside && (result == 0 || errno != ENOENT) && !is_gpu_daemon(&end))
        note_outing();
    return result;
}
int listen(int socket, int backlog) {
    int result = NEXT(listen)(socket, backlog);
    if (result == 0 && is_viewing())
        add_state(HAS_LISTENED);
    if (result == 0 && is_observed())
        note_listener(socket);
    return result;
}

/* Changing attributes. */

static int dated(const Place *place, int result) {
    if (result == 0)
        note_dating(place);
    return age_canary(place->path, result);
}

IN_HOOK int change_mode(int at, const char *path, mode_t mode, int flags) {
    Place place;
    if (ANNOUNCE(ASKING, at, path) < 0)
        return -1;
    int result = prepare_mode(&place, at, path, FOLLOWING(flags), mode);
    return result != FOR_KERNEL ? result
           : flags              ? AS_CHANGE(at, flags, NEXT(fchmodat)(at, place.path, mode, flags))
                                : KERNEL(fchmodat, at, place.path, mode);
}

int chmod(const char *path, mode_t mode) { return change_mode(AT_FDCWD, path, mode, 0); }
int fchmodat(int at, const char *path, mode_t mode, int flags) {
    return change_mode(at, path, mode, flags);
}
int lchmod(const char *path, mode_t mode) {
    return fchmodat(AT_FDCWD, path, mode, AT_SYMLINK_NOFOLLOW);
}
HOOK(int, fchownat, (int at, const char *path, uid_t user, gid_t group, int flags),
     CHANGE(at, FOLLOWING(flags)), owned(at, KERNEL(fchownat, at, place.path, user, group, flags)))
int chown(const char *path, uid_t user, gid_t group) {
    return fchownat(AT_FDCWD, path, user, group, 0);
}
int lchown(const char *path, uid_t user, gid_t group) {
    return fchownat(AT_FDCWD, path, user, group, AT_SYMLINK_NOFOLLOW);
}
HOOK(int, utimensat, (int at, const char *path, const struct timespec times[2], int flags),
     CHANGE(at, FOLLOWING(flags)), dated(&place, KERNEL(utimensat, at, place.path, times, flags)))
HOOK(int, futimesat, (int at, const char *path, const struct timeval times[2]), CHANGE(at, FOLLOW),
     dated(&place, AS_CHANGE(at, 0, NEXT(futimesat)(at, place.path, times))))
HOOK(int, lutimes, (const char *path, const struct timeval times[2]), CHANGE(AT_FDCWD, NO_FOLLOW),
     dated(&place, AS_CHANGE(AT_FDCWD, AT_SYMLINK_NOFOLLOW, NEXT(lutimes)(place.path, times))))
int utimes(const char *path, const struct timeval times[2]) {
    return futimesat(AT_FDCWD, path, times);
}
HOOK(int, utime, (const char *path, const struct utimbuf *times), CHANGE(AT_FDCWD, FOLLOW),
     dated(&place, AS_CHANGE(AT_FDCWD, 0, NEXT(utime)(place.path, times))))
HOOK(int, setxattr, (const char *path, const char *name, const void *value, size_t size, int flags),
     CHANGE(AT_FDCWD, FOLLOW), owned(-1, KERNEL(setxattr, place.path, name, value, size, flags)))
HOOK(int, lsetxattr,
     (const char *path, const char *name, const void *value, size_t size, int flags),
     CHANGE(AT_FDCWD, NO_FOLLOW), owned(-1, KERNEL(lsetxattr, place.path, name, value, size, flags)))
HOOK(int, removexattr, (const char *path, const char *name), CHANGE(AT_FDCWD, FOLLOW),
     owned(-1, KERNEL(removexattr, place.path, name)))
HOOK(int, lremovexattr, (const char *path, const char *name), CHANGE(AT_FDCWD, NO_FOLLOW),
     owned(-1, KERNEL(lremovexattr, place.path, name)))

/* Returning a path. The fortified forms only add an argument. */

char *getcwd(char *result, size_t size) {
    char real[PATH_MAX];
    start();
    if (KERNEL(getcwd, real, sizeof real) < 0 || real[0] != '/')
        return NEXT(getcwd)(result, size);
    char *name = without_root(real);
    if ((result || size) && strlen(name) >= size) {
        errno = size ? ERANGE : EINVAL;
        return NULL;
    }
    result = result ? result : malloc(size ? size : strlen(name) + 1);
    return result ? strcpy(result, name) : NULL;
}
ALIAS(__getcwd_chk, getcwd);

char *get_current_dir_name(void) {
    struct stat named, here;
    const char *name = getenv("PWD");
    bool holds = name && stat(name, &named) == 0 && stat(".", &here) == 0;
    return holds && named.st_ino == here.st_ino && named.st_dev == here.st_dev ? strdup(name)
                                                                               : getcwd(NULL, 0);
}

char *realpath(const char *path, char *result) {
    Place place;
    char real[PATH_MAX];
    if (LOOK(AT_FDCWD, FOLLOW) < 0 ||
        AS_LOOK(AT_FDCWD, 0, NEXT_OF_VERSION(realpath, "GLIBC_2.3")(place.path, real) ? 0 : -1) < 0)
        return NULL;
    const char *name = place.side == OUTSIDE ? without_root(real) : place.name;
    return result ? strcpy(result, name) : strdup(name);
}
ALIAS(__realpath_chk, realpath);
char *canonicalize_file_name(const char *path) { return realpath(path, NULL); }

ssize_t readlinkat(int at, const char *path, char *result, size_t size) {
    Place place;
    char target[PATH_MAX + 1];
    ssize_t length =
        LOOK(at, NO_FOLLOW) < 0 ? -1 : KERNEL(readlinkat, at, place.path, target, PATH_MAX);
    if (length < 0)
        return -1;
    target[length] = 0;
    const char *name = without_root(target); /* As in /proc/self/cwd. */
    length = strnlen(name, size);
    memcpy(result, name, length);
    return length;
}
ssize_t readlink(const char *path, char *result, size_t size) {
    return readlinkat(AT_FDCWD, path, result, size);
}
ALIAS(__readlinkat_chk, readlinkat);
ALIAS(__readlink_chk, readlink);

/* For libraries, such as libuv, that ask for system calls by number. */
long syscall(long number, ...) {
    enum { SEND_BY_PIDFD = 424 }; /* Older headers lack `SYS_pidfd_send_signal`. */
    va_list rest;
    long with[6];
    va_start(rest, number);
    for (int at = 0; at < 6; at++)
        with[at] = va_arg(rest, long);
    va_end(rest);
    const PathCall *call = find_path_call(number);
    if (call && announce_call(__builtin_return_address(0), call, with) < 0)
        return -1;
    if (number == SYS_execve && is_observed())
        return execve((char *)with[0], (char **)with[1], (char **)with[2]);
    if (number == SYS_fstat || number == SYS_lseek)
        ask_size(with[0], NULL);
    if (number == SEND_BY_PIDFD && is_viewing()) {
        end_if_speculative();
        add_state(MAY_SIGNAL);
    }
    Place place;
    long result;
    if (call && is_viewing() && !redirect(call, with, &place, &result))
        return result;
    result = kernel(number, with[0], with[1], with[2], with[3], with[4], with[5]);
    if (result == 0 && status_argument(number))
        tell_numbered_status(number, (void *)with[status_argument(number)], with[3]);
    return result;
}
