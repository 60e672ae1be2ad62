/* An *outlet* is a shared mapping, through which a process writes a file with no call. When a
 * file's last one has gone, any unseen change is a stranger's again.
 *
 * A forked child's copy of one is not counted. If that outlasts its parent's, a resume may ask.
 */
#include "view.h"

#include "observer.h"

struct Outlet {
    pid_t process; /* With 0, this place is free. */
    long address;  /* Any in it. */
    Key file;
    long serial;
    char path[PATH_MAX];
};

#define EACH_OUTLET(each)                                                                          \
    for (long at_ = 0; at_ < shared->outlets; at_++)                                               \
        for (Outlet *each = find_slot((Key){OUTLET, at_}); each && each->process; each = NULL)

static pid_t caller(void) { return subject ? process_of_subject() : RAW(getpid); }

Outlet *add_outlet(const Site *site, long address) {
    Inode *inode = inode_of(&site->self);
    pid_t process = caller();
    EACH_OUTLET(each)
        if (each->process == process && each->address == address && each->serial == inode->serial)
            return each;
    long at = 0;
    while (at < shared->outlets && SLOT(Outlet, OUTLET, at)->process)
        at++;
    Outlet *outlet = SLOT(Outlet, OUTLET, at);
    shared->outlets += at == shared->outlets;
    *outlet = (Outlet){0, address, key_of(&site->self), inode->serial};
    strcpy(outlet->path, site->path);
    inode->outlets++;
    inode->was_mapped = true;
    outlet->process = process;
    return outlet;
}

static void end_outlet(Outlet *outlet) {
    struct statx status;
    Inode *inode = find_slot(outlet->file);
    outlet->process = 0;
    if (inode && inode->serial == outlet->serial && !--inode->outlets && !inode->writers &&
        !describe(AT_FDCWD, outlet->path, 0, &status) && find_inode(&status) == inode &&
        !(inode->is_known && inode->size != (long)status.stx_size))
        remember_content(inode, &status);
    while (shared->outlets && !SLOT(Outlet, OUTLET, shared->outlets - 1)->process)
        shared->outlets--;
}

void after_mapping(Call *call, long address) {
    if (call->outlet && (call->outlet->address = address) == -1)
        end_outlet(call->outlet);
}

/* This process has given up these addresses. */
void end_outlets(long first, long count) {
    pid_t process = shared->outlets ? caller() : 0;
    EACH_OUTLET(each)
        if (each->process == process && each->address >= first && each->address - first < count)
            end_outlet(each);
}

void remap_outlets(long first, long count, long address) {
    if (!take_log_lock())
        return;
    pid_t process = caller();
    EACH_OUTLET(each)
        if (each->process == process && each->address >= first && each->address - first < count)
            each->address = address;
    give_log_lock();
}

/* Before a rename or link: whether a file with an outlet is at this path, or under it. */
bool has_outlets_at(const char *path) {
    size_t length = strlen(path);
    EACH_OUTLET(each)
        if (!strncmp(each->path, path, length) && strchr("/", each->path[length]))
            return true;
    return false;
}

/* After it. `length` is that of the old path. */
void move_outlets(size_t length, int at, const char *to) {
    Site site;
    if (find_site(&site, at, to, NO_FOLLOW))
        return;
    size_t top = strlen(site.path);
    EACH_OUTLET(each) {
        if (strlen(each->path) < length || top + strlen(each->path + length) >= PATH_MAX)
            continue;
        strcpy(site.path + top, each->path + length);
        if (!describe(AT_FDCWD, site.path, 0, &site.self) && find_inode(&site.self) == find_slot(each->file))
            strcpy(each->path, site.path);
    }
}

/* For `observer.py` too: the watcher sees to programs that nobody waits for. */
void tessel_log_end_dead_outlets(void) {
    char link[32], byte;
    if (!take_log_lock())
        return;
    EACH_OUTLET(each) {
        sprintf(link, "/proc/%d/exe", each->process); /* A zombie has none. */
        if (each->process != shared->script && RAW(readlinkat, AT_FDCWD, link, &byte, 1) == -ENOENT)
            end_outlet(each);
    }
    give_log_lock();
}

void after_programs_end(void) {
    if (is_observed() && shared->outlets)
        tessel_log_end_dead_outlets();
}

bool tessel_log_was_mapped(const char *path) {
    struct statx status;
    if (describe(AT_FDCWD, path, AT_SYMLINK_NOFOLLOW, &status) || !take_log_lock())
        return false;
    const Inode *inode = find_inode(&status);
    bool was_mapped = inode && inode->was_mapped;
    give_log_lock();
    return was_mapped;
}
