/* Listing folders. One whose names are to be noted, merged or arranged is read whole as it is
 * opened, and served from memory. */
#include "view.h"

#include "jail.h"
#include "libraries.h"
#include "observer.h"

#include <ftw.h>
#include <glob.h>
#include <pthread.h>
#include <stddef.h>

typedef struct Listing {
    struct Listing *next;
    DIR *stream;
    char *entries;
    size_t size, room, position;
} Listing;

static Listing *listings;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

static void take_lock(void) { pthread_mutex_lock(&lock); }
static void give_lock(void) { pthread_mutex_unlock(&lock); }
__attribute__((constructor)) static void guard_forks(void) {
    pthread_atfork(take_lock, give_lock, give_lock);
}

static Listing *find_listing(DIR *stream, bool removes) {
    if (!listings)
        return NULL;
    take_lock();
    Listing **link = &listings;
    while (*link && (*link)->stream != stream)
        link = &(*link)->next;
    Listing *listing = *link;
    if (listing && removes)
        *link = listing->next;
    give_lock();
    return listing;
}

static void drop_listing(DIR *stream) {
    Listing *listing = find_listing(stream, true);
    if (listing)
        free(listing->entries);
    free(listing);
}

static int add_entry(const struct dirent64 *entry, void *context) {
    Listing *listing = context;
    if (listing->size + sizeof *entry > listing->room) {
        char *larger = realloc(listing->entries, listing->room = 2 * listing->room + 4096);
        if (!larger)
            return -1;
        listing->entries = larger;
    }
    memcpy(listing->entries + listing->size, entry, entry->d_reclen);
    listing->size += entry->d_reclen;
    return 0;
}

static int by_name(const void *one, const void *other) {
    return strcmp((*(struct dirent *const *)one)->d_name, (*(struct dirent *const *)other)->d_name);
}

static bool is_on_disk(const Place *folder, const char *name) {
    char path[PATH_MAX + NAME_MAX + 2];
    struct stat status;
    strcpy(stpcpy(stpcpy(path, folder->name), "/"), name);
    return folder->side != PRIVATE && status_of(path, &status);
}

/* Names in the private tree come last. If that is on another file system than the job's folder,
 * its order is of no use, and differs from node to node. */
static int sort_private_names(Listing *listing, const Place *folder) {
    size_t count = 0, most = listing->size / offsetof(struct dirent, d_name);
    struct dirent **entries = malloc(most * sizeof *entries + listing->size);
    if (!entries)
        return -1;
    char *copy = memcpy(entries + most, listing->entries, listing->size);
    for (size_t at = 0; at < listing->size; at += entries[count++]->d_reclen)
        entries[count] = (struct dirent *)(copy + at);
    size_t first = count;
    while (sorts_names() && first && !is_on_disk(folder, entries[first - 1]->d_name))
        first--;
    qsort(entries + first, count - first, sizeof *entries, by_name);
    int result = folder->flags & DECLARED ? arrange_as_script(folder, entries, count) : 0;
    char *end = listing->entries;
    for (size_t at = 0; at < count; at++)
        end = mempcpy(end, entries[at], entries[at]->d_reclen);
    free(entries);
    return result;
}

static DIR *merge(DIR *stream, const Place *folder) {
    struct stat own;
    int error = errno;
    bool may_rearrange = stream && folder->name &&
                         (folder->side != PRIVATE || sorts_names() || folder->flags & DECLARED);
    bool has_private = may_rearrange && status_of(folder->private, &own);
    if (has_private || (stream && is_listed(folder))) {
        Listing *listing = calloc(1, sizeof *listing);
        if (!listing || each_name(folder, add_entry, listing) < 0)
            return NULL;
        if (has_private && sort_private_names(listing, folder) < 0)
            return NULL;
        listing->stream = stream;
        take_lock();
        listing->next = listings;
        listings = listing;
        give_lock();
    }
    errno = error;
    return stream;
}

DIR *opendir(const char *path) {
    Place place;
    if (ANNOUNCE(LISTING, AT_FDCWD, path) < 0 || look(&place, AT_FDCWD, path, FOLLOW, 0) < 0)
        return NULL;
    if (place.side != OUTSIDE && !is_import_system(CALLER)) {
        if (is_for_pattern(&place, CALLER))
            note_for_pattern(&place);
        else
            note(&place, LISTED);
    }
    DIR *stream = NULL;
    OBSERVED((stream = NEXT(opendir)(place.path)) ? 0 : -1, opendir, AT_FDCWD, place.path);
    if (!stream && place.side == DISK)
        note_denial(place.name, R_OK, -1);
    keep_access_time(stream ? dirfd(stream) : -1);
    return merge(stream, &place);
}

DIR *fdopendir(int descriptor) {
    Place place;
    DIR *stream = NULL;
    if (ANNOUNCE(LISTING, descriptor, ".") < 0)
        return NULL;
    OBSERVED((stream = NEXT(fdopendir)(descriptor)) ? 0 : -1, opendir, descriptor, ".");
    return stream && look(&place, descriptor, ".", FOLLOW, LISTED) == 0 ? merge(stream, &place)
                                                                        : stream;
}

void rewinddir(DIR *stream) {
    Place place;
    NEXT(rewinddir)(stream);
    drop_listing(stream);
    if (look(&place, dirfd(stream), ".", FOLLOW, LISTED) == 0)
        merge(stream, &place);
}

int closedir(DIR *stream) {
    drop_listing(stream);
    return NEXT(closedir)(stream);
}

static struct dirent *next_entry(DIR *stream) {
    Listing *listing = find_listing(stream, false);
    if (!listing)
        return NEXT(readdir)(stream);
    if (listing->position >= listing->size)
        return NULL;
    struct dirent *entry = (struct dirent *)(listing->entries + listing->position);
    listing->position += entry->d_reclen;
    return entry;
}

struct dirent *readdir(DIR *stream) {
    struct dirent *entry;
    while ((entry = next_entry(stream)) && is_tessels(entry->d_name) &&
           (is_viewing() || (is_observed() && is_hidden_name(entry->d_name)))) {}
    return entry;
}
ALIAS(readdir64, readdir);

int readdir_r(DIR *stream, struct dirent *entry, struct dirent **result) {
    struct dirent *found = readdir(stream);
    *result = found ? memcpy(entry, found, strchr(found->d_name, 0) + 1 - (char *)found) : NULL;
    return 0;
}
ALIAS(readdir64_r, readdir_r);

long telldir(DIR *stream) {
    Listing *listing = find_listing(stream, false);
    return listing ? (long)listing->position : NEXT(telldir)(stream);
}

void seekdir(DIR *stream, long position) {
    Listing *listing = find_listing(stream, false);
    if (listing)
        listing->position = position;
    else
        NEXT(seekdir)(stream, position);
}

/* libc's own walkers would not call the functions above. */

typedef int Filter(const struct dirent *);
typedef int Order(const struct dirent **, const struct dirent **);

int scandirat(int at, const char *path, struct dirent ***result, Filter *keeps, Order *order) {
    int descriptor = openat(at, path, O_RDONLY | O_DIRECTORY | O_CLOEXEC), count = 0;
    DIR *stream = descriptor < 0 ? NULL : fdopendir(descriptor);
    if (!stream)
        return -1;
    *result = NULL;
    for (struct dirent *entry; (entry = readdir(stream));) {
        if (keeps && !keeps(entry))
            continue;
        struct dirent *copy = malloc(entry->d_reclen);
        if (!copy || !(*result = reallocarray(*result, count + 1, sizeof copy)))
            return -1;
        (*result)[count++] = memcpy(copy, entry, entry->d_reclen);
    }
    closedir(stream);
    if (order && count)
        qsort(*result, count, sizeof **result, (__compar_fn_t)order);
    return count;
}

int scandir(const char *path, struct dirent ***result, Filter *keeps, Order *order) {
    return scandirat(AT_FDCWD, path, result, keeps, order);
}
ALIAS(scandirat64, scandirat);
ALIAS(scandir64, scandir);

int glob(const char *pattern, int flags, int (*on_error)(const char *, int), glob_t *result) {
    if (!(flags & GLOB_ALTDIRFUNC)) {
        result->gl_opendir = (void *)opendir;
        result->gl_readdir = (void *)readdir;
        result->gl_closedir = (void *)closedir;
        result->gl_stat = stat;
        result->gl_lstat = lstat;
        return NEXT_OF_VERSION(glob, "GLIBC_2.27")(pattern, flags | GLOB_ALTDIRFUNC, on_error,
                                                   result);
    }
    /* Such a caller may have been built before `gl_lstat` was used, as GNU make 4.2 was. */
    return NEXT_OF_VERSION(glob, "GLIBC_2.2.5")(pattern, flags, on_error, result);
}
ALIAS(glob64, glob);

typedef struct {
    __nftw_func_t visit;
    int flags, start; /* The last is a descriptor of the first working directory. */
    char path[PATH_MAX];
} Walk;

typedef struct Above {
    const struct Above *above;
    struct stat status;
} Above;

static int visit_item(Walk *walk, const struct stat *status, int kind, struct FTW where) {
    if (walk->flags & FTW_CHDIR) {
        char folder[PATH_MAX];
        strcpy(mempcpy(folder, walk->path, where.base), ".");
        if (fchdir(walk->start) < 0 || chdir(folder) < 0)
            return -1;
    }
    return walk->visit(walk->path, status, kind, &where);
}

static int walk_item(Walk *walk, struct FTW where, const Above *above) {
    Above here = {above};
    struct stat *status = &here.status;
    bool has_actions = walk->flags & FTW_ACTIONRETVAL;
    if (fstatat(walk->start, walk->path, status, walk->flags & FTW_PHYS ? AT_SYMLINK_NOFOLLOW : 0) <
        0) {
        bool is_link = fstatat(walk->start, walk->path, status, AT_SYMLINK_NOFOLLOW) == 0;
        return above || is_link ? visit_item(walk, status, is_link ? FTW_SLN : FTW_NS, where) : -1;
    }
    if (!S_ISDIR(status->st_mode))
        return visit_item(walk, status, S_ISLNK(status->st_mode) ? FTW_SL : FTW_F, where);
    for (; above; above = above->above)
        if (above->status.st_ino == status->st_ino && above->status.st_dev == status->st_dev)
            return 0;
    struct dirent **entries;
    int count = scandirat(walk->start, walk->path, &entries, NULL, NULL);
    if (count < 0)
        return visit_item(walk, status, FTW_DNR, where);
    int result = walk->flags & FTW_DEPTH ? 0 : visit_item(walk, status, FTW_D, where);
    bool is_entered = !result;
    size_t length = strlen(walk->path), base = length + (walk->path[length - 1] != '/');
    for (int at = 0; at < count; free(entries[at++])) {
        if (result || is_dots(entries[at]->d_name) || base + NAME_MAX >= PATH_MAX)
            continue;
        walk->path[length] = '/';
        strcpy(walk->path + base, entries[at]->d_name);
        result = walk_item(walk, (struct FTW){base, where.level + 1}, &here);
        result = has_actions && result == FTW_SKIP_SUBTREE ? 0 : result;
    }
    free(entries);
    walk->path[length] = 0;
    result = has_actions && is_entered && result == FTW_SKIP_SIBLINGS ? 0 : result;
    return !result && walk->flags & FTW_DEPTH ? visit_item(walk, status, FTW_DP, where) : result;
}

int nftw(const char *path, __nftw_func_t visit, int descriptors, int flags) {
    Walk walk = {visit, flags, flags & FTW_CHDIR ? open(".", O_PATH | O_CLOEXEC) : AT_FDCWD};
    size_t length = strnlen(path, PATH_MAX - 1);
    while (length > 1 && path[length - 1] == '/')
        length--;
    char *slash = strrchr(memcpy(walk.path, path, length), '/');
    int result = walk_item(&walk, (struct FTW){slash ? slash + 1 - walk.path : 0, 0}, NULL);
    if (flags & FTW_CHDIR) {
        KERNEL(fchdir, walk.start);
        KERNEL(close, walk.start);
    }
    bool is_skip = result == FTW_SKIP_SUBTREE || result == FTW_SKIP_SIBLINGS;
    return flags & FTW_ACTIONRETVAL && is_skip ? 0 : result;
}

int ftw(const char *path, __ftw_func_t visit, int descriptors) {
    return nftw(path, (__nftw_func_t)(void *)visit, descriptors, 0);
}
ALIAS(nftw64, nftw);
ALIAS(ftw64, ftw);
