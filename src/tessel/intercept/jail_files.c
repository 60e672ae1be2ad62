/* A scout's private files. Its view is a task's, and lasts for as long as it does.
 *
 * A child's tree starts as hard links to its parent's files. Whoever then changes a file that has
 * other links copies it first, as a task does with one of the store's.
 */
#include "view.h"

#include "jail.h"
#include "observer.h"
#include "table.h"

#include <stddef.h>

/* Events. A CHANGED entry has the jail's clock at the path's first change, and at its latest. A
 * HANDED_DOWN one has, by inode, the status that a file had before it was linked. */
enum { CHANGED = 'J', HANDED_DOWN = 'K' };
#define FIRST(entry) (entry)->mtime_ns
#define LATEST(entry) (entry)->size
/* Those that have not been rolled back are in a list, since the table only grows. The entry with no
 * path is its head. */
#define NEXT_CHANGE(entry) (entry)->inode
#define EACH_CHANGE(change, first)                                                                 \
    for (Entry *change = change_at(first), *next;                                                  \
         change && (next = change_at(NEXT_CHANGE(change)), true); change = next)

enum { LARGEST_COPY_BYTES = 1 << 28, MOST_RECENT = 256 };
enum { CHANGES_OF_PATH = WRITTEN | COPIED | APPENDED | REMOVED | ABSENT | DATED };

static Entry *change_at(uint64_t link) { return link ? (Entry *)(entries_start() + link - 1) : NULL; }

static uint64_t *changes(void) {
    static uint64_t none; /* For a table that is full. */
    Entry *head = find_or_add((char[]){CHANGED, 0});
    return head ? &NEXT_CHANGE(head) : &none;
}

/* The scout's programs may do so at the same time. */
static void list_change(Entry *change) {
    uint64_t *first = changes(), link = (char *)change - entries_start() + 1;
    do
        NEXT_CHANGE(change) = __atomic_load_n(first, __ATOMIC_ACQUIRE);
    while (!__sync_bool_compare_and_swap(first, NEXT_CHANGE(change), link));
}

void note_jailed_change(const char *name) {
    char text[PATH_MAX + 1] = {CHANGED};
    strncpy(text + 1, name, PATH_MAX - 1);
    Entry *entry = *name ? find_or_add(text) : NULL;
    if (entry) {
        uint32_t now = LATEST(entry) = __atomic_add_fetch(jail_clock(), 1, __ATOMIC_ACQ_REL);
        if (__sync_bool_compare_and_swap(&FIRST(entry), 0, now))
            list_change(entry);
    }
}

/* A link changes a file's status. Tessel would take that for a change of the script's. */
void show_unlinked(struct stat *status) {
    const Entry *entry = find_entry(name_by_inode((char[40]){0}, HANDED_DOWN, status));
    if (entry && entry->size == status->st_size && entry->mtime_ns == nanoseconds(status->st_mtim)) {
        status->st_nlink = 1;
        status->st_ctim = (struct timespec){entry->ctime_ns / 1000000000, entry->ctime_ns % 1000000000};
    }
}

/* Reading would set it. The kernel grants this only for the user's own files. */
void keep_access_time(int file) {
    if (file >= 0 && is_jailed())
        RAW(fcntl, file, F_SETFL, RAW(fcntl, file, F_GETFL) | O_NOATIME);
}

/* Each of many scouts might copy it, to rename it or to add a line. */
int check_jailed_copy(const struct stat *status) {
    return is_jailed() && status->st_size > LARGEST_COPY_BYTES ? fail(EFBIG) : 0;
}

/* Attributes. Those of anything else, such as a folder on the disk, only seem to change. */

long change_own_attributes(long number, long a, long b, long c, long d) {
    char path[PATH_MAX];
    bool is_named = number != SYS_fchmod && b;
    bool is_of_link = number == SYS_utimensat && d & AT_SYMLINK_NOFOLLOW;
    long file = is_named ? RAW(openat, a, b, O_PATH | O_CLOEXEC | (is_of_link ? O_NOFOLLOW : 0)) : a;
    if (is_named && file < 0)
        return file;
    /* The name of a copy that is being made only starts with the root's. */
    bool is_own = descriptor_path(file, path) == 0 && !strncmp(path, view_root(), strlen(view_root()));
    if (is_named)
        RAW(close, file);
    return is_own ? raw_kernel(number, a, b, c, d, 0, JAIL_PASS) : 0;
}

/* From parent to child. */

typedef struct {
    int from, to;
} Folders;

static int link_folder(int from_at, const char *from, int to_at, const char *to);

static int link_item(const struct dirent64 *item, const Folders *folders) {
    struct stat status;
    if (KERNEL(newfstatat, folders->from, item->d_name, &status, AT_SYMLINK_NOFOLLOW) < 0)
        return -1;
    if (S_ISDIR(status.st_mode)) {
        if (link_folder(folders->from, item->d_name, folders->to, item->d_name) < 0)
            return -1;
        struct timespec times[] = {status.st_atim, status.st_mtim};
        RAW(utimensat, folders->to, item->d_name, times, 0, 0, JAIL_PASS);
        if ((status.st_mode & 07777) != 0700)
            RAW(fchmodat, folders->to, item->d_name, status.st_mode & 07777, 0, 0, JAIL_PASS);
        return 0;
    }
    show_unlinked(&status);
    Entry *entry = find_or_add(name_by_inode((char[40]){0}, HANDED_DOWN, &status));
    if (entry) {
        entry->size = status.st_size;
        entry->mtime_ns = nanoseconds(status.st_mtim);
        entry->ctime_ns = nanoseconds(status.st_ctim);
    }
    return KERNEL(linkat, folders->from, item->d_name, folders->to, item->d_name, 0);
}

static int link_items(const Folders *folders) {
    _Alignas(struct dirent64) char block[4096];
    long size;
    while ((size = KERNEL(getdents64, folders->from, block, sizeof block)) > 0)
        for (char *at = block; at < block + size; at += ((struct dirent64 *)at)->d_reclen) {
            const struct dirent64 *item = (struct dirent64 *)at;
            /* One of the scout's programs may have just removed it. */
            if (!is_dots(item->d_name) && link_item(item, folders) < 0 && errno != ENOENT)
                return -1;
        }
    return size;
}

static int link_folder(int from_at, const char *from, int to_at, const char *to) {
    if (KERNEL(mkdirat, to_at, to, 0700) < 0)
        return -1;
    Folders folders = {KERNEL(openat, from_at, from, O_RDONLY | O_DIRECTORY | O_CLOEXEC),
                       KERNEL(openat, to_at, to, O_PATH | O_CLOEXEC)};
    int result = folders.from < 0 || folders.to < 0 ? -1 : link_items(&folders);
    RAW(close, folders.from);
    RAW(close, folders.to);
    return result;
}

/* The parent's entries as they were at the fork. Its table is shared memory, and goes on changing. */
static struct {
    char *start;
    size_t size;
    uint32_t clock, state;
} legacy;

/* In the parent, just before the fork. The script has nothing to hand down. */
int hand_down_files(const char *childs_root) {
    if (!is_jailed())
        return KERNEL(mkdirat, AT_FDCWD, childs_root, 0700);
    if (link_folder(AT_FDCWD, view_root(), AT_FDCWD, childs_root) < 0)
        return -1;
    free(legacy.start);
    legacy.size = entries_end() - entries_start();
    if (!(legacy.start = malloc(legacy.size + 1)))
        return -1;
    memcpy(legacy.start, entries_start(), legacy.size);
    legacy.clock = *jail_clock();
    legacy.state = add_state(0) & (HAS_MODES | HAS_ORIGINALS);
    return 0;
}

/* What a path was only looked at for is of no use to a child. */
static bool is_inherited(const Entry *entry) {
    if (*entry->name == '/')
        return entry->flags & (CHANGES_OF_PATH | DIRECT | TRACKED | ABOVE_MARK);
    if (*entry->name == CHANGED)
        return FIRST(entry);
    return strchr((char[]){HANDED_DOWN, NEW_NAMES, ORIGINAL, SHOWN_MODE, 0}, *entry->name);
}

/* In the child. Returns the descriptor of its table, or -1. */
int inherit_files(const char *root) {
    char name[NAME_MAX];
    snprintf(name, sizeof name, "tessel-view-%s", basename(root));
    int file = tessel_view_create(root, name);
    if (file < 0)
        return -1;
    *jail_clock() = legacy.clock ?: 1;
    add_state(legacy.state);
    EACH_ENTRY(old, legacy.start, legacy.start + legacy.size) {
        Entry *entry = is_inherited(old) ? find_or_add(old->name) : NULL;
        if (entry)
            memcpy(&entry->flags, &old->flags, sizeof(Entry) - offsetof(Entry, flags));
        if (entry && *entry->name == CHANGED)
            list_change(entry);
    }
    free(legacy.start);
    legacy.start = NULL;
    return file;
}

/* The rest is for the scout. */

unsigned tessel_jail_clock(void) { return *jail_clock(); }

static void remove_tree(char *path);

static int remove_item(const struct dirent64 *item, void *folder) {
    char path[strlen(folder) + strlen(item->d_name) + 2];
    sprintf(path, "%s/%s", (char *)folder, item->d_name);
    if (!is_dots(item->d_name))
        remove_tree(path);
    return 0;
}

static void remove_tree(char *path) {
    if (RAW(unlinkat, AT_FDCWD, path, 0) == -EISDIR) {
        each_entry(path, remove_item, path);
        RAW(unlinkat, AT_FDCWD, path, AT_REMOVEDIR);
    }
}

/* Paths that were first changed after that reading of the clock show the disk again. */
void tessel_jail_roll_back(unsigned clock) {
    char private[ROOT_MAX + PATH_MAX], *name = stpcpy(private, view_root());
    EACH_CHANGE(change, __atomic_exchange_n(changes(), 0, __ATOMIC_ACQ_REL)) {
        if (FIRST(change) <= clock) {
            list_change(change);
            continue;
        }
        strcpy(name, change->name + 1);
        remove_tree(private);
        Entry *entry = find_entry(name);
        if (entry)
            entry->flags &= ~CHANGES_OF_PATH;
        __atomic_store_n(&FIRST(change), 0, __ATOMIC_RELEASE);
    }
}

/* Writes the paths that were changed last, latest first, and returns how many bytes that took. Each
 * follows the mode, size, time and inode of what is there, in hexadecimal, and ends with a zero. */
size_t tessel_jail_list_recent(char *text, size_t room, unsigned most) {
    const Entry *recent[MOST_RECENT + 1];
    unsigned count = 0;
    most = most < MOST_RECENT ? most : MOST_RECENT;
    EACH_CHANGE(change, __atomic_load_n(changes(), __ATOMIC_ACQUIRE)) {
        if (strstr(change->name, "/.tessel-"))
            continue;
        unsigned at = count;
        for (; at && LATEST(recent[at - 1]) < LATEST(change); at--)
            recent[at] = recent[at - 1];
        recent[at] = change;
        count += count < most;
    }
    char private[ROOT_MAX + PATH_MAX], *name = stpcpy(private, view_root());
    size_t size = 0;
    for (unsigned at = 0; at < count && size + PATH_MAX + 80 < room; at++) {
        struct stat status;
        strcpy(name, recent[at]->name + 1);
        if (status_of(private, &status) || flags_of(name) & REMOVED)
            size += 1 + sprintf(text + size, "%x %lx %lx %lx %s", status.st_mode, status.st_size,
                                nanoseconds(status.st_mtim), status.st_ino, name);
    }
    return size;
}
