/* Before-images. Each is an *item*: a numbered file in a store on its own file system. */
#include "view.h"

#include "observer.h"

#include <sched.h>
#include <sys/mman.h>
#include <sys/wait.h>

enum { STACK_BYTES = 1 << 18, ATTRIBUTE_BYTES = 1 << 16, ALL_ATTRIBUTE_BYTES = 1 << 20 };

bool may_hold_locks; /* Of the kind that `fcntl` takes. */

static char *blank_memory(long bytes) {
    long start = RAW(mmap, 0, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return start < 0 ? NULL : (char *)start;
}

typedef struct {
    long (*work)(void *);
    void *context;
    long result;
} Errand;

static int run_errand(void *given) {
    Errand *errand = given;
    errand->result = errand->work(errand->context);
    return 0;
}

/* To close any descriptor of a file drops the process's locks on it. So work that opens one of the
 * program's files is done by a child, which has this memory and descriptors of its own. */
long apart(long (*work)(void *), void *context) {
    char *stack = may_hold_locks ? blank_memory(STACK_BYTES) : NULL;
    if (!stack)
        return work(context);
    uint64_t signals;
    Errand errand = {work, context, -EINTR};
    RAW(rt_sigprocmask, SIG_SETMASK, &(uint64_t){-1}, &signals, sizeof signals);
    pid_t child =
        clone(run_errand, stack + STACK_BYTES, CLONE_VM | CLONE_VFORK | CLONE_UNTRACED, &errand);
    if (child > 0)
        RAW(wait4, child, NULL, __WCLONE, NULL);
    RAW(rt_sigprocmask, SIG_SETMASK, &signals, NULL, sizeof signals);
    RAW(munmap, stack, STACK_BYTES);
    return child > 0 ? errand.result : work(context);
}

/* Stores. */

char *item_path(char *path, long item) {
    int store = item % MAX_STORES;
    snprintf(path, PATH_MAX, "%s%s/%ld", shared->store[store], store ? "" : "/items",
             item / MAX_STORES);
    return path;
}

long sync_folder_of(char *path) {
    char *slash = strrchr(path, '/');
    *slash = 0;
    int folder = RAW(openat, AT_FDCWD, slash > path ? path : "/", O_RDONLY | O_CLOEXEC);
    *slash = '/';
    long error = folder < 0 || head->skips_sync ? 0 : RAW(fsync, folder);
    RAW(close, folder);
    return error == -EINVAL ? 0 : error; /* Some file systems have nothing to do. */
}

static bool is_same_device(const struct statx *one, const struct statx *other) {
    return one->stx_dev_major == other->stx_dev_major && one->stx_dev_minor == other->stx_dev_minor;
}

static bool lies_beside(const char *folder, const Site *site) {
    struct statx status;
    return !describe(AT_FDCWD, folder, 0, &status) && is_same_device(&status, &site->folder);
}

/* Whether a file could be moved there. Two mounts of one device refuse before they look for it. */
static bool is_in_reach(const char *folder, const Site *site) {
    char from[PATH_MAX + 32], to[PATH_MAX + 32];
    strcpy(mempcpy(from, site->path, strrchr(site->path, '/') - site->path), STORE_NAME "probe");
    strcpy(stpcpy(to, folder), STORE_NAME "probe");
    return lies_beside(folder, site) && RAW(renameat2, AT_FDCWD, from, AT_FDCWD, to, 0) != -EXDEV;
}

/* `path` has `start` bytes that are there already. */
static long make_folders(char *path, size_t start) {
    struct statx status;
    for (char *end = path + start; *end;) {
        char next = *(end = strchrnul(end + 1, '/'));
        *end = 0;
        long error = RAW(mkdirat, AT_FDCWD, path, 0700);
        if (error == -EEXIST) /* Others may be able to write the folder above. */
            error = describe(AT_FDCWD, path, AT_SYMLINK_NOFOLLOW, &status) ||
                            !S_ISDIR(status.stx_mode) || status.stx_uid != geteuid()
                        ? -EACCES
                        : 0;
        else if (!error)
            error = sync_folder_of(path);
        *end = next;
        if (error)
            return error;
    }
    return 0;
}

/* In the highest folder that can be written, since the job cannot move or remove that one. */
static int add_store(const Site *site) {
    const char *own_part = strstr(run_folder(), STORE_NAME);
    char path[PATH_MAX];
    for (const char *end = site->path; own_part && end && shared->stores < MAX_STORES;
         end = strchr(end + 1, '/')) {
        size_t length = end - site->path;
        strcpy(mempcpy(path, site->path, length), "/");
        if (length + strlen(own_part) + 64 > PATH_MAX || !is_in_reach(path, site) ||
            RAW(faccessat, AT_FDCWD, path, W_OK | X_OK))
            continue;
        strcpy(stpcpy(path + length, own_part), "/items");
        add_record(LOG, STORE, path, (Facts){0});
        if (!sync_log() && !make_folders(path, length)) {
            strcpy(shared->store[shared->stores], path);
            return shared->stores++;
        }
    }
    return 0;
}

/* If the file's own file system has no place for a store, the item has to be a copy. */
long new_item(const Site *site) {
    int store = 0;
    while (store < shared->stores && !is_in_reach(shared->store[store], site))
        store++;
    return ++shared->items * MAX_STORES + (store < shared->stores ? store : add_store(site));
}

/* After a folder has been renamed. */
void move_stores(const char *from, const char *to) {
    size_t length = strlen(from), new_length = strlen(to);
    for (int store = 0; store < shared->stores; store++) {
        char *path = shared->store[store];
        if (strncmp(path, from, length) || path[length] != '/' ||
            strlen(path) - length + new_length > PATH_MAX - 64)
            continue;
        memmove(path + new_length, path + length, strlen(path + length) + 1);
        memcpy(path, to, new_length);
    }
}

/* Copies. */

typedef struct {
    const char *from, *to;
    long start, end;
    bool syncs;
} Copy;

/* Holes stay holes. */
static long copy_data(int from, int to, long at, long end) {
    while (at < end) {
        long data = RAW(lseek, from, at, SEEK_DATA), hole = RAW(lseek, from, data, SEEK_HOLE);
        if (data == -ENXIO || data >= end)
            break;
        at = data < 0 ? at : data;
        long size = (hole > at && hole < end ? hole : end) - at;
        long done = RAW(copy_file_range, from, &(long){at}, to, &(long){at}, size, 0);
        if (done <= 0 && RAW(lseek, to, at, SEEK_SET) >= 0) /* As between file systems. */
            done = RAW(sendfile, to, from, &(long){at}, size);
        if (done <= 0)
            return done;
        at += done;
    }
    return 0;
}

static long copy_range(void *context) {
    const Copy *copy = context;
    int from = RAW(openat, AT_FDCWD, copy->from, O_RDONLY | O_CLOEXEC);
    int to =
        from < 0 ? from : RAW(openat, AT_FDCWD, copy->to, O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
    RAW(fchmod, to, 0600); /* Whatever the umask. */
    long error = to < 0 ? to : copy_data(from, to, copy->start, copy->end);
    if (!error && RAW(lseek, to, 0, SEEK_END) < copy->end)
        error = RAW(ftruncate, to, copy->end);
    if (!error && copy->syncs)
        error = RAW(fdatasync, to);
    RAW(close, from);
    long closed = RAW(close, to);
    return error ? error : closed;
}

/* Steps are not worth the room that the log needs. */
static bool should_retry(Log log, long error, int *tries) {
    return log == LOG && make_room(error, tries);
}

/* Copies bytes of `source` to the same place in an item, and notes that. */
bool keep_range(Log log, const char *source, long item, long start, long end) {
    char path[PATH_MAX];
    Copy copy = {source, item_path(path, item), start, end, log == LOG && !head->skips_sync};
    bool is_first = RAW(faccessat, AT_FDCWD, path, F_OK);
    long error;
    for (int tries = 0;
         should_retry(log, error = apart(copy_range, &copy), &tries) && !head->gave_up;) {}
    if (!error && is_first && log == LOG)
        error = sync_folder_of(path);
    if (!error) {
        add_record(log, OLD_BLOCKS, "", (Facts){0, start, end - start, 0, path});
        return true;
    }
    Site site;
    if (is_first)
        RAW(unlinkat, AT_FDCWD, path, 0); /* It may have filled the disk. */
    give_up(log, error, find_site(&site, AT_FDCWD, source, FOLLOW) ? source : site.path);
    return false;
}

static long copy_whole(Log log, const Site *site, const char *item) {
    char draft[PATH_MAX + 8], target[PATH_MAX] = "";
    const struct statx *self = &site->self;
    struct timespec times[] = {{self->stx_atime.tv_sec, self->stx_atime.tv_nsec},
                               {self->stx_mtime.tv_sec, self->stx_mtime.tv_nsec}};
    long error;
    strcpy(stpcpy(draft, item), ".draft");
    if (S_ISREG(self->stx_mode))
        error = apart(copy_range, &(Copy){site->path, draft, 0, self->stx_size, log == LOG});
    else if (!S_ISLNK(self->stx_mode))
        error = RAW(mknodat, AT_FDCWD, draft, self->stx_mode, 0);
    else if ((error = RAW(readlinkat, AT_FDCWD, site->path, target, sizeof target - 1)) > 0)
        error = RAW(symlinkat, target, AT_FDCWD, draft);
    if (!error) {
        RAW(fchownat, AT_FDCWD, draft, -1, self->stx_gid, AT_SYMLINK_NOFOLLOW);
        if (!S_ISLNK(self->stx_mode))
            RAW(fchmodat, AT_FDCWD, draft, self->stx_mode & 01777);
        RAW(utimensat, AT_FDCWD, draft, times, AT_SYMLINK_NOFOLLOW);
        error = RAW(renameat2, AT_FDCWD, draft, AT_FDCWD, item, 0);
    }
    RAW(unlinkat, AT_FDCWD, draft, 0);
    return error;
}

/* Before anything but a folder loses its name. The record comes first, so that no link is unknown.
 */
Record *keep_file(Log log, const Site *site) {
    char path[PATH_MAX];
    const struct statx *self = &site->self;
    long item = new_item(site), error;
    Facts facts = {self->stx_ino, self->stx_size, nanoseconds_of(self->stx_mtime), 0,
                   item_path(path, item)};
    Record *record = add_record(log, OLD_FILE, site->path, facts);
    if (log == LOG && sync_log())
        return record;
    for (int tries = 0; !head->gave_up;) {
        error = RAW(linkat, AT_FDCWD, site->path, AT_FDCWD, path, 0);
        if (!error)
            inode_of(self)->item[log] = item;
        else if (error != -ENOSPC && error != -EDQUOT) /* As for another's file. */
            record->c = 1, error = copy_whole(log, site, path);
        if (!error && log == LOG)
            error = sync_folder_of(path);
        if (error && !should_retry(log, error, &tries))
            give_up(log, error, site->path);
        else if (error)
            continue;
        break;
    }
    return record;
}

/* Attributes. */

static long write_attributes(const char *path, char *text, char *names, unsigned char *value) {
    long size = RAW(llistxattr, path, names, ATTRIBUTE_BYTES);
    char *limit = text + ALL_ATTRIBUTE_BYTES;
    for (char *name = names; name < names + size; name += strlen(name) + 1) {
        long length = RAW(lgetxattr, path, name, value, ATTRIBUTE_BYTES);
        if (length < 0)
            continue;
        if (text + strlen(name) + 2 * length + 4 > limit)
            return -E2BIG;
        text += sprintf(text, "%s=", name);
        for (long at = 0; at < length; at++)
            text += sprintf(text, "%02x", value[at]);
        *text++ = '\n';
    }
    return 0;
}

void keep_attributes(Log log, const Site *site) {
    const struct statx *self = &site->self;
    const long bytes = ALL_ATTRIBUTE_BYTES + 2 * ATTRIBUTE_BYTES;
    char *text = blank_memory(bytes), *names = text + ALL_ATTRIBUTE_BYTES;
    long error = text ? write_attributes(site->path, text, names, (void *)(names + ATTRIBUTE_BYTES))
                      : -ENOMEM;
    if (error)
        give_up(log, error, site->path);
    else
        add_record(log, ATTRIBUTES, site->path,
                   (Facts){self->stx_ino, self->stx_mode, nanoseconds_of(self->stx_mtime),
                           (uint64_t)self->stx_uid << 32 | self->stx_gid, text});
    if (text)
        RAW(munmap, text, bytes);
}
