/* Locks that tasks take on undeclared files.
 *
 * Such a file is private, so its lock excludes nobody. What it guards is safe if that is private too,
 * or checked. An untracked path is neither, so a task that has taken a lock may use one only *in
 * turn*: when all earlier tasks have retired. Otherwise it is denied them, and its attempt is void.
 */
#include "view.h"

#include <ctype.h>
#include <sys/file.h>

static bool starts_with_word(const char *text, const char *word) {
    size_t length = strlen(word);
    return !strncasecmp(text, word, length) && !islower(text[length]);
}

static bool is_named_as_lock(const char *path) {
    static const char *const words[] = {"lock",   "locks", "lockfile", "lockdir",
                                        "locked", "lck",   "mutex",    NULL};
    for (const char *at = strrchr(path, '/') + 1; *at; at++)
        for (const char *const *word = words; *word && !isalpha(at[-1]); word++)
            if (starts_with_word(at, *word))
                return true;
    return false;
}

static int take_lock(const char *name) {
    add_flags(name, LOCKED, NULL);
    return add_state(HAS_LOCK) & HAS_UNTRACKED_OPEN ? need_turn() : 0;
}

/* Before a path is made, or opened to write. Only its name can say that it is meant as a lock. */
int check_lock_file(const Place *place) {
    bool is_undeclared = place->side != OUTSIDE && !(place->flags & DECLARED);
    return is_undeclared && is_named_as_lock(place->name) ? take_lock(place->name) : 0;
}

/* Before a task waits for a lock. HDF5 and SQLite, which lock all their files, never wait. */
int check_lock(int descriptor) {
    char path[PATH_MAX];
    Place place;
    if (!is_viewing() || descriptor_path(descriptor, path) < 0 || without_root(path) == path)
        return 0;
    if (resolve(&place, AT_FDCWD, without_root(path), NO_FOLLOW) < 0 || place.side != PRIVATE)
        return 0;
    return place.flags & DECLARED ? 0 : take_lock(place.name);
}

static bool is_untracked(const Place *place) {
    return place->side == OUTSIDE && place->flags & UNTRACKED;
}

int check_untracked(const Place *place) {
    return is_untracked(place) && add_state(0) & HAS_LOCK ? need_turn() : 0;
}

/* A file may be opened first, and then read and changed under a lock. */
void note_untracked_open(const Place *place, int flags) {
    if (is_untracked(place) && (flags & O_ACCMODE) == O_RDWR)
        add_state(HAS_UNTRACKED_OPEN);
}

static bool is_read_in_place(int descriptor) {
    char path[PATH_MAX];
    Place place;
    return is_viewing() && descriptor_path(descriptor, path) >= 0 && without_root(path) == path &&
           resolve(&place, AT_FDCWD, path, NO_FOLLOW) >= 0 && place.side != OUTSIDE;
}

int flock(int file, int operation) {
    /* HDF5 takes this to read. Kept, it would make the script, which has run ahead, fail to write
     * the file again. The read is checked later, so it is enough to know that no writer has it. */
    if (operation == (LOCK_SH | LOCK_NB) && is_read_in_place(file))
        return KERNEL(flock, file, operation) < 0 ? -1 : KERNEL(flock, file, LOCK_UN);
    if (operation & LOCK_EX && is_lent(file)) /* Other tasks may have the same file open. */
        prepare_descriptor(file);
    if (!(operation & (LOCK_NB | LOCK_UN)) && check_lock(file) < 0)
        return -1;
    return KERNEL(flock, file, operation);
}

int lockf(int file, int command, off_t size) {
    return command == F_LOCK && check_lock(file) < 0 ? -1 : NEXT(lockf)(file, command, size);
}
ALIAS(lockf64, lockf);
