/* An *outlet* is a shared mapping, through which a process writes a file with no call. When a
 * file's last one has gone, any unseen change is a stranger's again.
 * Until then, a checksum watches the bytes that are in none. If they are too many, a resume asks.
 * So it does if the run outlives a process that died in the middle of a write.
 *
 * A forked child's copy of one is not counted. If that outlasts its parent's, a resume may ask.
 */
#include "view.h"

#include "observer.h"

/* For one checksum, and for all that are taken of a file. */
enum { MOST_UNMAPPED_BYTES = 1 << 26, MOST_BYTES_IN_ALL = 1 << 30, NO_SUM = -1 };

struct Outlet {
    pid_t process; /* With 0, this place is free. */
    long address, start, size; /* `start` is its place in the file. */
    Key file;
    long serial;
    char path[PATH_MAX];
};

#define EACH_OUTLET(each)                                                                          \
    for (long at_ = 0; at_ < shared->outlets; at_++)                                               \
        for (Outlet *each = find_slot((Key){OUTLET, at_}); each && each->process; each = NULL)

#define EACH_WRITING(each)                                                                         \
    for (long at_ = 0; at_ < shared->writings; at_++)                                              \
        for (Writing *each = find_slot((Key){WRITING, at_}); each && each->process; each = NULL)

static pid_t caller(void) { return subject ? process_of_subject() : RAW(getpid); }

/* Moves `start` to the next byte that is in no outlet, and returns how many such follow. */
static long next_gap(const Inode *inode, long *start) {
    long end, before;
    do {
        before = *start, end = inode->size;
        EACH_OUTLET(each) {
            if (each->serial != inode->serial)
                continue;
            if (each->start > *start)
                end = each->start < end ? each->start : end;
            else if (*start - each->start < each->size)
                *start = each->size < inode->size - each->start ? each->start + each->size : inode->size;
        }
    } while (*start != before && *start < inode->size);
    return end - *start;
}

static long count_unmapped(const Inode *inode) {
    long count = 0;
    for (long at = 0, size; (size = next_gap(inode, &at)) > 0; at += size)
        count += size;
    return count;
}

typedef struct {
    const Inode *inode;
    const char *path;
    long sum;
} Summing;

static long add_up_gaps(void *context) {
    static uint64_t block[1 << 13]; /* The lock is held. */
    Summing *summing = context;
    uint64_t sum = 0;
    long at = 0, size, file = RAW(openat, AT_FDCWD, summing->path, O_RDONLY | O_CLOEXEC);
    for (; (size = next_gap(summing->inode, &at)) > 0; at += size) {
        if ((size = RAW(pread64, file, block, size < (long)sizeof block ? size : (long)sizeof block, at)) <= 0)
            return RAW(close, file);
        memset((char *)block + size, 0, -size & 7);
        for (long word = 0; word * 8 < size; word++)
            sum = (sum ^ block[word]) * 0x9e3779b97f4a7c15, sum ^= sum >> 32;
    }
    summing->sum = sum & LONG_MAX;
    return RAW(close, file);
}

static bool is_at_its_path(const Outlet *outlet, const Inode *inode, struct statx *status) {
    const Inode *found = outlet->serial != inode->serial || describe(AT_FDCWD, outlet->path, 0, status) ? NULL : find_inode(status);
    return found && found->serial == inode->serial;
}

static long sum_unmapped(const Inode *inode) {
    struct statx status;
    long count = count_unmapped(inode);
    if (!count || count > MOST_UNMAPPED_BYTES)
        return count ? NO_SUM : 0;
    EACH_OUTLET(each)
        if (is_at_its_path(each, inode, &status)) {
            Summing summing = {inode, each->path, NO_SUM};
            apart(add_up_gaps, &summing);
            return summing.sum;
        }
    return NO_SUM;
}

void remember_unmapped(Inode *inode) {
    long count = count_unmapped(inode);
    inode->summed_bytes += count;
    inode->unmapped_sum = count && inode->summed_bytes > MOST_BYTES_IN_ALL ? NO_SUM : sum_unmapped(inode);
}

bool has_other_unmapped(const Inode *inode) {
    return inode->unmapped_sum == NO_SUM || inode->unmapped_sum != sum_unmapped(inode);
}

Writing *add_writing(const Inode *inode) {
    pid_t process = subject ? subject : RAW(getpid);
    long at = 0;
    while (at < shared->writings && SLOT(Writing, WRITING, at)->process)
        at++;
    Writing *writing = SLOT(Writing, WRITING, at);
    shared->writings += at == shared->writings;
    *writing = (Writing){process, inode->key, inode->serial};
    return writing;
}

Outlet *add_outlet(const Site *site, long address, long start, long size) {
    Inode *inode = inode_of(&site->self);
    pid_t process = caller();
    EACH_OUTLET(each)
        if (each->process == process && each->address == address && each->serial == inode->serial &&
            each->start == start && each->size >= size)
            return each;
    long at = 0;
    while (at < shared->outlets && SLOT(Outlet, OUTLET, at)->process)
        at++;
    Outlet *outlet = SLOT(Outlet, OUTLET, at);
    shared->outlets += at == shared->outlets;
    *outlet = (Outlet){0, address, start, size, key_of(&site->self), inode->serial};
    strcpy(outlet->path, site->path);
    inode->outlets++;
    inode->was_mapped = true;
    outlet->process = process;
    return outlet;
}

/* With a size of 0, it ends. */
static void shorten_outlet(Outlet *outlet, long size) {
    struct statx status;
    Inode *inode = find_slot(outlet->file);
    bool is_seen = inode && !inode->writers && is_at_its_path(outlet, inode, &status);
    if (is_seen) {
        inode->is_doubted = is_changed(inode, &status);
        inode->is_known = false; /* This process may be killed. */
    }
    if (!(outlet->size = size)) {
        outlet->process = 0;
        if (inode && inode->serial == outlet->serial)
            inode->outlets--;
    }
    if (is_seen)
        remember_content(inode, &status);
    while (shared->outlets && !SLOT(Outlet, OUTLET, shared->outlets - 1)->process)
        shared->outlets--;
}

void after_mapping(Call *call, long address) {
    if (call->outlet && (call->outlet->address = address) == -1)
        shorten_outlet(call->outlet, 0);
}

/* This process has given up these addresses. */
void end_outlets(long first, long count) {
    pid_t process = shared->outlets ? caller() : 0;
    EACH_OUTLET(each)
        if (each->process == process && first - each->address < each->size && each->address - first < count)
            shorten_outlet(each, first > each->address ? first - each->address : 0);
}

void remap_outlets(long first, long count, long address, long size) {
    if (!take_log_lock())
        return;
    pid_t process = caller();
    EACH_OUTLET(each)
        if (each->process == process && each->address >= first && each->address - first < count) {
            long room = size - (each->address - first);
            each->address += address - first;
            if (room < each->size)
                shorten_outlet(each, room > 0 ? room : 0);
        }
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

static bool is_dead(pid_t process) {
    char link[32], byte;
    sprintf(link, "/proc/%d/exe", process); /* A zombie has none. */
    return RAW(readlinkat, AT_FDCWD, link, &byte, 1) == -ENOENT;
}

static int count_writings(long serial) {
    int count = 0;
    EACH_WRITING(each)
        count += each->serial == serial;
    return count;
}

/* Nobody saw how those left their files. Any kill of a whole run may land in a write, so then the
 * next check takes the file as it is. */
static void doubt_cut_writes(void) {
    EACH_WRITING(each) {
        if (!is_dead(each->process))
            continue;
        Inode *inode = find_slot(each->file);
        if (inode && inode->serial == each->serial) {
            inode->was_cut = true;
            inode->is_doubted |= !is_dead(shared->script);
            inode->writers = count_writings(each->serial) - 1;
        }
        each->process = 0;
    }
}

void settle_cut_write(const Site *site) {
    Inode *inode = S_ISREG(site->self.stx_mode) ? find_inode(&site->self) : NULL;
    if (inode && inode->was_cut && !inode->is_known)
        remember_content(inode, &site->self);
}

/* For `observer.py` too: the watcher sees to programs that nobody waits for. */
void tessel_log_end_dead_outlets(void) {
    if (!take_log_lock())
        return;
    doubt_cut_writes();
    EACH_OUTLET(each)
        if (each->process != shared->script && is_dead(each->process))
            shorten_outlet(each, 0);
    give_log_lock();
}

/* As a process exits too, since it may never have waited for them. */
__attribute__((destructor)) void after_programs_end(void) {
    if (is_observed() && (shared->outlets || shared->writings))
        tessel_log_end_dead_outlets();
}

/* A copy, which is blank if nothing is known. */
static Inode inode_at(const char *path) {
    struct statx status;
    if (describe(AT_FDCWD, path, AT_SYMLINK_NOFOLLOW, &status) || !take_log_lock())
        return (Inode){0};
    const Inode *inode = find_inode(&status);
    Inode copy = inode ? *inode : (Inode){0};
    give_log_lock();
    return copy;
}

bool tessel_log_was_mapped(const char *path) { return inode_at(path).was_mapped; }

bool tessel_log_was_cut(const char *path) { return inode_at(path).was_cut; }
