/* `fts` for tasks, since libc's own would walk the disk and not the view. This one never changes
 * the working directory, which the interface allows. */
#include "view.h"

#include <fts.h>
#include <stddef.h>

enum { OURS = 1 << 30 }; /* Among a walk's options. */

typedef int Order(const FTSENT **, const FTSENT **);

typedef struct {
    struct stat status;
    FTSENT entry; /* Its name and its path follow. */
} Item;

static FTSENT *new_entry(FTSENT *parent, const char *name) {
    size_t length = strlen(name), above = parent ? parent->fts_pathlen : 0;
    Item *item = calloc(1, sizeof *item + above + 2 * length + 3);
    if (!item)
        return NULL;
    FTSENT *entry = &item->entry;
    entry->fts_path = stpcpy((char *)item + offsetof(Item, entry.fts_name), name) + 1;
    const char *slash = above && parent->fts_path[above - 1] != '/' ? "/" : "";
    entry->fts_pathlen =
        sprintf(entry->fts_path, "%s%s%s", above ? parent->fts_path : "", slash, name);
    entry->fts_accpath = entry->fts_path;
    entry->fts_namelen = length;
    entry->fts_parent = parent;
    entry->fts_level = parent ? parent->fts_level + 1 : FTS_ROOTPARENTLEVEL;
    entry->fts_statp = &item->status;
    entry->fts_instr = FTS_NOINSTR;
    return entry;
}

/* Returns the next in its folder. */
static FTSENT *free_entry(FTSENT *entry) {
    FTSENT *next = entry->fts_link;
    free((char *)entry - offsetof(Item, entry));
    return next;
}

static void drop_children(FTS *walk) {
    while (walk->fts_child)
        walk->fts_child = free_entry(walk->fts_child);
}

static int classify(const FTS *walk, FTSENT *entry, bool follows) {
    struct stat *status = entry->fts_statp;
    follows |= walk->fts_options & FTS_LOGICAL;
    if (fstatat(AT_FDCWD, entry->fts_path, status, follows ? 0 : AT_SYMLINK_NOFOLLOW) < 0) {
        int error = errno;
        if (follows && fstatat(AT_FDCWD, entry->fts_path, status, AT_SYMLINK_NOFOLLOW) == 0)
            return FTS_SLNONE;
        entry->fts_errno = error;
        return FTS_NS;
    }
    if (!S_ISDIR(status->st_mode))
        return S_ISLNK(status->st_mode) ? FTS_SL : S_ISREG(status->st_mode) ? FTS_F : FTS_DEFAULT;
    entry->fts_dev = status->st_dev;
    entry->fts_ino = status->st_ino;
    entry->fts_nlink = status->st_nlink;
    if (entry->fts_level && is_dots(entry->fts_name))
        return FTS_DOT;
    for (FTSENT *above = entry->fts_parent; above->fts_parent; above = above->fts_parent)
        if (above->fts_dev == entry->fts_dev && above->fts_ino == entry->fts_ino)
            return entry->fts_cycle = above, FTS_DC;
    return FTS_D;
}

/* Makes `fts_child` the list of these names. */
static int add_children(FTS *walk, FTSENT *parent, char *const *names, size_t count) {
    const int options = walk->fts_options, hasty = FTS_NOSTAT | FTS_PHYSICAL;
    FTSENT **entries = calloc(count + 1, sizeof *entries);
    size_t made = 0;
    for (FTSENT *entry; entries && made < count && (entry = new_entry(parent, names[made]));) {
        entry->fts_info = classify(walk, entry, !entry->fts_level && options & FTS_COMFOLLOW);
        if (entry->fts_level && (options & hasty) == hasty && !S_ISDIR(entry->fts_statp->st_mode))
            entry->fts_info = FTS_NSOK;
        entries[made++] = entry;
    }
    if (walk->fts_compar && made)
        qsort(entries, made, sizeof *entries, walk->fts_compar);
    for (size_t at = 0; at < made; at++)
        entries[at]->fts_link = entries[at + 1];
    walk->fts_child = made ? entries[0] : NULL;
    free(entries);
    return made == count ? 0 : (drop_children(walk), fail(ENOMEM));
}

static int is_not_dots(const struct dirent *entry) { return !is_dots(entry->d_name); }

static int list_children(FTS *walk, FTSENT *folder) {
    struct dirent **found;
    bool has_dots = walk->fts_options & FTS_SEEDOT;
    int count = scandir(folder->fts_path, &found, has_dots ? NULL : is_not_dots, NULL);
    if (count < 0)
        return -1;
    char **names = calloc(count + 1, sizeof *names);
    for (int at = 0; names && at < count; at++)
        names[at] = found[at]->d_name;
    int result = names ? add_children(walk, folder, names, count) : -1;
    while (count)
        free(found[--count]);
    free(found);
    free(names);
    return result;
}

FTS *fts_open(char *const *paths, int options, Order *order) {
    size_t count = 0;
    while (paths[count] && *paths[count])
        count++;
    if (!is_viewing() || paths[count] || options & ~FTS_OPTIONMASK) /* libc has the errors. */
        return NEXT(fts_open)(paths, options, order);
    FTS *walk = calloc(1, sizeof *walk);
    if (!walk)
        return NULL;
    walk->fts_options = options | FTS_NOCHDIR | OURS;
    walk->fts_compar = (__compar_fn_t)order;
    FTSENT *top = new_entry(NULL, ""), *first = top ? new_entry(top, "") : NULL;
    walk->fts_cur = first ? first : top;
    if (!first || add_children(walk, top, paths, count) < 0)
        return fts_close(walk), NULL;
    first->fts_info = FTS_INIT;
    first->fts_link = walk->fts_child;
    walk->fts_child = NULL;
    return walk;
}

static FTSENT *reach(FTS *walk, FTSENT *entry) {
    const char *slash = strrchr(entry->fts_path, '/');
    if (!entry->fts_level) {
        walk->fts_dev = entry->fts_dev;
        if (slash && entry->fts_pathlen > 1)
            memmove(entry->fts_name, slash + 1, (entry->fts_namelen = strlen(slash + 1)) + 1);
    } else if (entry->fts_instr == FTS_FOLLOW) {
        entry->fts_info = classify(walk, entry, true);
        entry->fts_instr = FTS_NOINSTR;
    }
    return walk->fts_cur = entry;
}

static FTSENT *descend(FTS *walk, FTSENT *folder, bool skips) {
    folder->fts_info = FTS_DP;
    if (skips || (walk->fts_options & FTS_XDEV && folder->fts_dev != walk->fts_dev))
        drop_children(walk);
    else if (!walk->fts_child && list_children(walk, folder) < 0)
        folder->fts_info = FTS_DNR, folder->fts_errno = errno;
    FTSENT *child = walk->fts_child;
    if (!child)
        return folder;
    folder->fts_info = FTS_D;
    walk->fts_child = NULL;
    return reach(walk, child);
}

FTSENT *fts_read(FTS *walk) {
    if (!(walk->fts_options & OURS))
        return NEXT(fts_read)(walk);
    FTSENT *entry = walk->fts_cur;
    if (!entry)
        return NULL;
    int wish = entry->fts_instr, kind = entry->fts_info;
    entry->fts_instr = FTS_NOINSTR;
    if (wish == FTS_AGAIN || (wish == FTS_FOLLOW && (kind == FTS_SL || kind == FTS_SLNONE))) {
        entry->fts_info = classify(walk, entry, wish == FTS_FOLLOW);
        return entry;
    }
    if (kind == FTS_D)
        return descend(walk, entry, wish == FTS_SKIP);
    FTSENT *folder = entry->fts_parent;
    while ((entry = free_entry(entry)))
        if (!entry->fts_level || entry->fts_instr != FTS_SKIP)
            return reach(walk, entry);
    folder->fts_info = FTS_DP;
    walk->fts_cur = folder->fts_parent ? folder : free_entry(folder);
    errno = 0;
    return walk->fts_cur;
}

FTSENT *fts_children(FTS *walk, int options) {
    if (!(walk->fts_options & OURS))
        return NEXT(fts_children)(walk, options);
    FTSENT *entry = walk->fts_cur;
    errno = options & ~FTS_NAMEONLY ? EINVAL : 0;
    if (errno || !entry || entry->fts_info != FTS_D)
        return !errno && entry && entry->fts_info == FTS_INIT ? entry->fts_link : NULL;
    drop_children(walk);
    if (list_children(walk, entry) == 0)
        errno = 0;
    return walk->fts_child;
}

int fts_close(FTS *walk) {
    if (!(walk->fts_options & OURS))
        return NEXT(fts_close)(walk);
    drop_children(walk);
    while ((walk->fts_child = walk->fts_cur)) {
        walk->fts_cur = walk->fts_cur->fts_parent;
        drop_children(walk);
    }
    free(walk);
    return 0;
}
ALIAS(fts64_open, fts_open);
ALIAS(fts64_read, fts_read);
ALIAS(fts64_children, fts_children);
ALIAS(fts64_close, fts_close);
