/* Locks that tasks take on undeclared files.
 *
 * Such a file is private, so its lock excludes nobody. What it guards is safe if that is private too,
 * or checked. An untracked path is neither, so a task that has taken a lock may use one only *in
 * turn*: when all earlier tasks have retired. Otherwise its attempt is void, and may change none of
 * them. But an attempt that has changed one before its lock goes on, since that cannot be undone.
 * So does one whose lock was not known as one. The script then stops the job if two tasks may have
 * updated one file at once: see `tessel.script.retirement.guards`.
 *
 * A task that keeps trying what is denied is *diverted*: it gets private copies, so that its
 * attempt ends.
 */
#include "view.h"

#include "observer.h"

#include <ctype.h>
#include <sys/file.h>

enum { MAX_DENIALS = 8 };

static int need_turn_to_change(void) {
    if (need_turn() == 0)
        return 0;
    if (count_denial() >= MAX_DENIALS)
        add_state(DIVERTED);
    return -1;
}

static pid_t opener; /* Of an untracked file, to update it. */

static int divert_if_updating(const struct dirent64 *entry, void *context) {
    int descriptor = atoi(entry->d_name);
    if (!is_dots(entry->d_name) && (KERNEL(fcntl, descriptor, F_GETFL) & O_ACCMODE) == O_RDWR)
        prepare_descriptor(descriptor);
    return 0;
}

static bool starts_with_word(const char *text, const char *word) {
    size_t length = strlen(word);
    return !strncasecmp(text, word, length) && !islower(text[length]);
}

static bool is_named_as_lock(const char *path) {
    static const char *const words[] = {"lock", "lockfile", "lockdir", "lck", "mutex", NULL};
    for (const char *at = strrchr(path, '/') + 1; *at; at++)
        for (const char *const *word = words; *word && !isalpha(at[-1]); word++)
            if (starts_with_word(at, *word))
                return true;
    return false;
}

static int take_lock(const char *name) {
    add_flags(name, LOCKED, NULL);
    if (add_state(MAY_HAVE_LOCK) & CHANGED_UNTRACKED)
        return 0;
    unsigned state = add_state(HAS_LOCK);
    if (!(state & HAS_UNTRACKED_OPEN))
        return 0;
    if (state & DIVERTED && opener == KERNEL(getpid))
        return each_entry("/proc/self/fd", divert_if_updating, NULL);
    return need_turn_to_change();
}

/* Before a path is made where nothing may be. Only its name can say that it is meant as a lock. */
int check_lock_file(const Place *place) {
    add_state(MAY_HAVE_LOCK);
    return !(place->flags & DECLARED) && is_named_as_lock(place->name) ? take_lock(place->name) : 0;
}

/* Before a task locks a file. HDF5 and SQLite, which lock all their files, never wait. */
int check_lock(int descriptor, bool waits) {
    char path[PATH_MAX];
    Place place;
    if (!is_viewing() || descriptor_path(descriptor, path) < 0)
        return 0;
    if (resolve(&place, AT_FDCWD, without_root(path), NO_FOLLOW) < 0 || place.side == OUTSIDE)
        return 0;
    if (!waits && !(place.flags & DECLARED)) /* The script may have held it at the call. */
        count_event(TRIED_LOCK, place.name);
    if (without_root(path) == path || place.side != PRIVATE)
        return 0;
    return waits && !(place.flags & DECLARED) ? take_lock(place.name) : check_lock_file(&place);
}

static bool is_untracked(const Place *place) {
    return place->side == OUTSIDE && place->flags & UNTRACKED;
}

/* A look is never denied: the task may be waiting for the path to appear. */
void note_untracked(const Place *place) {
    if (is_untracked(place) && add_state(0) & HAS_LOCK)
        need_turn();
}

/* `state` says what a lock that is taken afterwards has to know. */
int check_untracked_change(const Place *place, unsigned state) {
    if (!is_untracked(place))
        return check_exempt_change(place), 0;
    note_outing();
    if (has_state(MAY_HAVE_LOCK) && was_read_in_place(place->name, false))
        count_event(UPDATED, place->name);
    if (add_state(0) & HAS_LOCK)
        return need_turn_to_change();
    if (state & HAS_UNTRACKED_OPEN)
        opener = KERNEL(getpid);
    add_state(state);
    return 0;
}

/* A file may be opened first, and then read and changed under a lock. */
int check_untracked_open(const Place *place, int flags) {
    if (is_untracked(place) && place->status.st_mode && !(flags & (O_WRONLY | O_TRUNC)))
        was_read_in_place(place->name, true);
    if (!(flags & (O_ACCMODE | O_TRUNC | O_CREAT)))
        return 0;
    bool is_update = (flags & (O_ACCMODE | O_TRUNC)) == O_RDWR;
    return check_untracked_change(place, is_update ? HAS_UNTRACKED_OPEN : CHANGED_UNTRACKED);
}

static bool is_read_in_place(int descriptor, Place *place) {
    char path[PATH_MAX];
    return is_viewing() && descriptor_path(descriptor, path) >= 0 && without_root(path) == path &&
           resolve(place, AT_FDCWD, path, NO_FOLLOW) >= 0 && place->side != OUTSIDE;
}

int flock(int file, int operation) {
    Place place;
    /* HDF5 takes this to read. Kept, it would make the script, which has run ahead, fail to write
     * the file again. The read is checked later, so it is enough to know that no writer has it. */
    if (operation == (LOCK_SH | LOCK_NB) && is_read_in_place(file, &place)) {
        check_lock(file, false);
        if (is_speculative()) /* Even for a moment, it could be in the script's way. */
            return 0;
        return KERNEL(flock, file, operation) < 0 ? -1 : KERNEL(flock, file, LOCK_UN);
    }
    char path[PATH_MAX];
    if (operation & LOCK_EX && (is_lent(file) || shared_name(file, path))) /* With other tasks. */
        prepare_descriptor(file);
    /* The program `flock` only reads its file, which is on the disk once a task has retired. */
    if (operation & LOCK_EX && is_read_in_place(file, &place) &&
        (operation & LOCK_NB ? check_lock_file(&place) : take_lock(place.name)) < 0)
        return -1;
    if (!(operation & LOCK_UN) && check_lock(file, !(operation & LOCK_NB)) < 0)
        return -1;
    if (!(operation & LOCK_UN))
        check_speculative_descriptor(file);
    return KERNEL(flock, file, operation);
}

int lockf(int file, int command, off_t size) {
    if ((command == F_LOCK || command == F_TLOCK) && check_lock(file, command == F_LOCK) < 0)
        return -1;
    check_speculative_descriptor(file);
    may_hold_locks = true;
    return NEXT(lockf)(file, command, size);
}
ALIAS(lockf64, lockf);
