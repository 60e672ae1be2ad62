/* Making a task's changes in the private tree: new files, copies, removals, renames and links. */
#include "view.h"

#include "faults.h"
#include "jail.h"
#include "libraries.h"

/* A smaller file is copied as soon as it is opened for writing. See `descriptors.c`. */
enum { LENT_FROM_BYTES = 1 << 20 };

static bool is_folder(const Place *place) { return S_ISDIR(place->status.st_mode); }

/* Whether a file has to be copied before it may change. */
bool is_borrowed(const Place *place) {
    return place->side == DISK || (place->flags & SHARED && place->status.st_nlink > 1);
}

static int check_access(const char *path, int mode) {
    int result = KERNEL(faccessat, AT_FDCWD, path, mode);
    return without_root((char *)path) == path ? judge_access(path, mode, result) : result;
}

/* The task must meet the protection of the disk's folder. */
static int check_parent(Place *place) {
    char *slash = strrchr(place->name, '/');
    if (place->flags & HIDING || slash == place->name)
        return 0;
    *slash = 0;
    int result = check_access(place->name, W_OK | X_OK);
    if (result < 0 && errno == ENOENT) /* It has gone since the task first went through it. */
        add_flags(place->name, NOTHING, NULL);
    *slash = '/';
    if (result < 0)
        note(place, LOOKED);
    return result;
}

/* Only below the private tree's root. If that has gone, so has the attempt. */
static int make_parents(char *path) {
    char *slash = strrchr(path, '/');
    if ((size_t)(slash - path) <= strlen(view_root()))
        return 0;
    *slash = 0;
    int result = KERNEL(mkdirat, AT_FDCWD, path, 0700);
    if (result < 0 && errno == ENOENT && make_parents(path) == 0)
        result = KERNEL(mkdirat, AT_FDCWD, path, 0700);
    *slash = '/';
    return result < 0 && errno != EEXIST ? -1 : 0;
}

/* A name comes to one of the disk's folders, or leaves it. The private folder has the time of that. */
static void date_parent(Place *place) {
    char *slash = strrchr(place->name, '/');
    *slash = 0;
    if ((flags_of(place->name) & (FOLDER | HIDING)) == FOLDER) {
        note_quietly(NEW_NAMES, place->name);
        KERNEL(utimensat, AT_FDCWD, place->private, NULL, 0);
    }
    *slash = '/';
}

/* From now on, the place is the private one, whether or not anything is there yet. */
static int take_over(Place *place, unsigned flags) {
    if (place->side == OUTSIDE)
        return 0;
    note_writer(place->name);
    if (place->flags & APPENDED) /* It is no longer only added to. */
        flags |= READ;
    if (!(place->flags & DECLARED))
        add_flags(place->name, WRITTEN | flags,
                  place->side == DISK || place->flags & GIVEN ? &place->status : NULL);
    else if (flags_of(place->name) & DECLARED)
        add_flags(place->name, WRITTEN, NULL);
    if (place->flags & DECLARED)
        note_quietly(OPENED, place->name);
    bool has_parents = place->side == PRIVATE && (place->status.st_mode || place->flags & DECLARED);
    place->side = PRIVATE;
    place->path = place->private;
    if (!has_parents && make_parents(place->private) < 0)
        return -1;
    if (!(place->status.st_mode || place->flags & OCCUPIED) || flags & REMOVED)
        date_parent(place);
    return 0;
}

static int copy_attributes(const char *to, const struct stat *status) {
    struct stat shown = *status;
    disguise(&shown);
    struct timespec times[] = {shown.st_atim, shown.st_mtim};
    if (!S_ISLNK(status->st_mode) && KERNEL(fchmodat, AT_FDCWD, to, shown.st_mode & 07777) < 0)
        return -1;
    return age_canary(to, KERNEL(utimensat, AT_FDCWD, to, times, AT_SYMLINK_NOFOLLOW));
}

static int copy_content(const char *from, const char *to) {
    int source = KERNEL(openat, AT_FDCWD, from, O_RDONLY | O_CLOEXEC);
    if (source < 0)
        return -1;
    keep_access_time(source);
    int target = KERNEL(openat, AT_FDCWD, to, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
    long sent = -1;
    while (target >= 0 && (sent = KERNEL(sendfile, target, source, NULL, 1 << 30)) > 0) {}
    KERNEL(close, source);
    if (target >= 0)
        KERNEL(close, target);
    return sent;
}

/* Copies a file or a link. */
static int copy_item(const char *from, const char *to, const struct stat *status) {
    if (S_ISLNK(status->st_mode)) {
        char target[PATH_MAX] = "";
        if (KERNEL(readlinkat, AT_FDCWD, from, target, sizeof target - 1) < 0)
            return -1;
        return KERNEL(symlinkat, target, AT_FDCWD, to);
    }
    if (!S_ISREG(status->st_mode))
        return fail(EXDEV);
    return check_jailed_copy(status) < 0 || copy_content(from, to) < 0 ? -1
                                                                       : copy_attributes(to, status);
}

/* Gives the task its own copy of a file or link. Other processes may be doing the same. */
int copy_up(Place *place, unsigned use) {
    note(place, use);
    if (!is_borrowed(place))
        return 0;
    char draft[ROOT_MAX + 32];
    const char *from = place->path;
    off_t size = place->status.st_size;
    if (use == APPENDED && place->side == DISK) /* The task may have looked before it opened. */
        size = first_size(place->name, size);
    sprintf(draft, "%s-copy-%x-%ld", view_root(), busy_home(), KERNEL(gettid, 0));
    KERNEL(unlinkat, AT_FDCWD, draft, 0);
    if (check_jailed_copy(&place->status) < 0 || take_over(place, COPIED) < 0 ||
        copy_item(from, draft, &place->status) < 0)
        return -1;
    struct stat copied; /* An earlier task's rows may have come since the size was noted. */
    if (use == APPENDED && status_of(draft, &copied) && copied.st_size != size)
        KERNEL(truncate, draft, size);
    int result = place->flags & SHARED
                     ? KERNEL(renameat2, AT_FDCWD, draft, AT_FDCWD, place->private, 0)
                     : KERNEL(linkat, AT_FDCWD, draft, AT_FDCWD, place->private, 0);
    if (result < 0 && errno != EEXIST)
        return -1;
    KERNEL(unlinkat, AT_FDCWD, draft, 0);
    switch_to_copy(place, place->private, true);
    return 0;
}

int prepare_attributes(Place *place, int at, const char *path, int following) {
    if (look(place, at, path, following, LOOKED) < 0 || check_untracked_change(place, 0) < 0)
        return -1;
    if (is_folder(place) && place->side == PRIVATE && !(place->flags & DECLARED))
        add_flags(place->name, COPIED, NULL);
    return place->status.st_mode && !is_folder(place) ? copy_up(place, READ) : 0;
}

/* For a call that changes a file's attributes. Those of the disk's folders are changed in place,
 * but for modes: see `permissions.c`. */
int prepare_change(Place *place, int at, const char *path, int following) {
    int result = prepare_attributes(place, at, path, following);
    if (result == 0)
        check_speculative_attributes(place);
    return result;
}

static int claim(Place *place, unsigned flags) {
    if (place->side == OUTSIDE)
        return check_untracked_change(place, 0);
    if (check_lock_file(place) < 0)
        return -1;
    show_stand_in(place);
    note(place, CLAIMED);
    if (place->status.st_mode)
        return fail(EEXIST);
    return check_parent(place) < 0 ? -1 : take_over(place, flags);
}

/* For a call that may make a name. If that fails for want of its folder, the task has missed that. */
static int resolve_new(Place *place, int at, const char *path, int following) {
    int result = resolve(place, at, path, following);
    if (result < 0 && errno == ENOENT && place->name && has_event(MISSED, place->name)) {
        char *folder = strndupa(place->name, strrchr(place->name, '/') - place->name);
        if (*folder && !(flags_of(folder) & (FOLDER | ABOVE_MARK | WRITTEN))) {
            add_flags(folder, LOOKED, &place->status);
            note_quietly(MISSED, folder);
        }
    }
    return result;
}

/* For a call that makes something where nothing may be. */
int prepare_new(Place *place, int at, const char *path) {
    return resolve_new(place, at, path, NO_FOLLOW) < 0 ? -1 : claim(place, ABSENT);
}

static bool only_appends(int flags) {
    return (flags & (O_ACCMODE | O_APPEND)) == (O_WRONLY | O_APPEND);
}

static int prepare_creation(Place *place, int flags) {
    if (place->wants_folder)
        return fail(EISDIR);
    if (!(flags & O_TRUNC) && !(place->flags & DECLARED))
        note(place, only_appends(flags) ? APPENDED : LOOKED);
    else if ((flags & (O_APPEND | O_TRUNC)) == O_APPEND && !(place->flags & USES))
        note(place, APPENDED);
    return check_parent(place) < 0 ? -1 : take_over(place, 0);
}

/* An empty file takes the place of the disk's, with its permissions. */
static int prepare_overwrite(Place *place) {
    if (take_over(place, 0) < 0)
        return -1;
    if (KERNEL(mknodat, AT_FDCWD, place->private, S_IFREG | 0600, 0) < 0)
        return errno == EEXIST ? 0 : -1;
    switch_to_copy(place, place->private, true);
    return KERNEL(fchmodat, AT_FDCWD, place->private, place->status.st_mode & 07777);
}

/* If the caller can `lend` a descriptor, `is_lent` says whether to open the file only to read. */
int prepare_open(Place *place, int at, const char *path, int flags, bool *is_lent) {
    if (flags & O_CREAT && flags & O_EXCL)
        return prepare_new(place, at, path) < 0 ? -1
                                                : check_untracked_change(place, CHANGED_UNTRACKED);
    int following = flags & O_NOFOLLOW ? NO_FOLLOW : FOLLOW;
    if ((flags & O_CREAT ? resolve_new : resolve)(place, at, path, following) < 0)
        return -1;
    if (check_untracked_open(place, flags) < 0)
        return -1;
    if (place->side == OUTSIDE)
        return check_special_open(place, path);
    note_peek(OPENED_BY, place);
    open_old_file(place, flags);
    mode_t mode = place->status.st_mode;
    count_open();
    if (place->side == DISK && S_ISREG(mode))
        note_holder();
    if (only_appends(flags) && !(place->flags & DECLARED))
        add_state(HAS_APPENDS);
    if (!mode && flags & O_CREAT)
        return prepare_creation(place, flags);
    bool is_file = S_ISREG(mode) && !(flags & (O_PATH | O_DIRECTORY));
    bool is_guarded = (place->flags & GUARDED && !(mode & S_IWUSR)) ||
                      (place->flags & (FORBIDDEN | OCCUPIED | WRITTEN)) == FORBIDDEN;
    if (is_file && is_guarded && flags & (O_ACCMODE | O_TRUNC))
        return fail(EACCES);
    if (is_file && place->flags & DECLARED && flags & O_ACCMODE)
        note_quietly(OPENED, place->name);
    if (is_file && flags & O_ACCMODE)
        note_writer(place->name);
    unsigned use = !is_file ? LOOKED : only_appends(flags) ? APPENDED : READ;
    if (is_file && place->side == PRIVATE && flags & O_TRUNC)
        return is_borrowed(place) ? copy_up(place, 0) : take_over(place, 0);
    if (!is_file || !is_borrowed(place) || !(flags & (O_ACCMODE | O_TRUNC))) {
        note(place, use);
        return 0;
    }
    if (check_access(place->path, W_OK) < 0) {
        note(place, LOOKED);
        return -1;
    }
    if (flags & O_TRUNC)
        return prepare_overwrite(place);
    if (is_lent && (flags & (O_ACCMODE | O_APPEND)) == O_RDWR &&
        place->status.st_size >= LENT_FROM_BYTES) {
        note(place, READ);
        *is_lent = true;
        return 0;
    }
    return copy_up(place, use);
}

static int stop_at_name(const struct dirent64 *entry, void *context) {
    return is_dots(entry->d_name) || is_tessels(entry->d_name) ? 0 : fail(ENOTEMPTY);
}

static int check_empty(const Place *folder) {
    note(folder, LISTED);
    return each_name(folder, stop_at_name, NULL);
}

/* Hides the disk at a place, whatever the private tree may hold there later. */
static int hide(Place *place) {
    if (place->flags & DECLARED)
        add_state(HAS_REMOVED);
    if (place->side != OUTSIDE && !S_ISREG(place->status.st_mode))
        note_quietly(TAKEN_AWAY, place->name);
    if (place->side != OUTSIDE)
        excuse_old_file(place->name);
    replace_old_file(place);
    return take_over(place, REMOVED);
}

int unlinkat(int at, const char *path, int flags) {
    Place place;
    if (is_dots(basename(path))) /* Never allowed, which resolving it would hide. */
        return fail(!(flags & AT_REMOVEDIR) ? EISDIR : basename(path)[1] ? ENOTEMPTY : EINVAL);
    if (ANNOUNCE(REMOVING, at, path, flags) < 0 || look(&place, at, path, NO_FOLLOW, LOOKED) < 0 ||
        check_untracked_change(&place, CHANGED_UNTRACKED) < 0)
        return -1;
    if (place.side == DISK) {
        if (!place.status.st_mode)
            return fail(ENOENT);
        if (is_folder(&place) != !!(flags & AT_REMOVEDIR))
            return fail(is_folder(&place) ? EISDIR : ENOTDIR);
        if (check_parent(&place) < 0 || (is_folder(&place) && check_empty(&place) < 0))
            return -1;
        KERNEL(unlinkat, AT_FDCWD, place.private, flags);
        return hide(&place);
    }
    excuse_probes(&place);
    if (flags & AT_REMOVEDIR && is_folder(&place)) /* The script's may hold more than this one. */
        note(&place, LISTED);
    if (KERNEL(unlinkat, at, place.path, flags) < 0)
        return -1;
    if (place.side == PRIVATE)
        forget_copy(&place.status);
    return hide(&place);
}

typedef struct {
    const char *from, *to;
} Pair;

static int carry(const char *from, const char *to);

static int carry_child(const struct dirent64 *entry, void *context) {
    Pair *folders = context;
    if (is_dots(entry->d_name) || is_tessels(entry->d_name))
        return 0;
    size_t length = strlen(entry->d_name) + 2;
    char from[strlen(folders->from) + length], to[strlen(folders->to) + length];
    sprintf(from, "%s/%s", folders->from, entry->d_name);
    sprintf(to, "%s/%s", folders->to, entry->d_name);
    return carry(from, to);
}

/* Moves what the view has at `from` to the real path `to`, by copying what is not the task's own
 * or is on another device. The disk's files stay, for the caller to hide. */
static int carry(const char *from, const char *to) {
    Place place;
    if (look(&place, AT_FDCWD, from, NO_FOLLOW, LOOKED) < 0)
        return -1;
    bool is_own = (!is_borrowed(&place) || (place.side == PRIVATE && is_jailed())) &&
                  (place.flags & DECLARED || !is_folder(&place) || !(place.flags & ABOVE_MARK));
    note(&place, is_folder(&place) ? LISTED : READ);
    if (is_own) {
        int result = KERNEL(renameat2, AT_FDCWD, place.path, AT_FDCWD, to, 0);
        if (result == 0)
            note_renamed(&place, to);
        if (result == 0 || errno != EXDEV || !status_of(place.path, &place.status))
            return result;
    }
    if (!is_folder(&place)) {
        KERNEL(unlinkat, AT_FDCWD, to, 0);
        if (copy_item(place.path, to, &place.status) < 0)
            return -1;
        switch_to_copy(&place, to, false);
        note_renamed(&place, to);
        return place.side == DISK ? 0 : KERNEL(unlinkat, AT_FDCWD, place.path, 0);
    }
    KERNEL(unlinkat, AT_FDCWD, to, AT_REMOVEDIR);
    if (KERNEL(mkdirat, AT_FDCWD, to, 0700) < 0 ||
        each_name(&place, carry_child, &(Pair){from, to}) < 0)
        return -1;
    KERNEL(unlinkat, AT_FDCWD, place.side == DISK ? place.private : place.path, AT_REMOVEDIR);
    return copy_attributes(to, &place.status);
}

static bool is_below(const Place *place, const Place *folder) {
    size_t length = strlen(folder->name);
    return !strncmp(folder->name, place->name, length) && place->name[length] == '/';
}

/* The checks that the kernel cannot make, since it does not see both sides. */
static int check_rename(Place *from, Place *to, unsigned flags) {
    if (is_below(to, from) || is_below(from, to))
        return fail(is_below(to, from) ? EINVAL : ENOTEMPTY);
    if ((from->side == DISK && check_parent(from) < 0) ||
        (to->side == DISK && check_parent(to) < 0))
        return -1;
    if (flags & RENAME_NOREPLACE || (is_folder(from) && !to->status.st_mode))
        note(to, CLAIMED);
    if (!to->status.st_mode)
        return to->wants_folder && !is_folder(from) ? fail(ENOTDIR) : 0;
    if (flags & RENAME_NOREPLACE)
        return fail(EEXIST);
    if (is_folder(from) != is_folder(to)) {
        note(to, LOOKED);
        return fail(is_folder(to) ? EISDIR : ENOTDIR);
    }
    return is_folder(to) && strcmp(from->name, to->name) ? check_empty(to) : 0;
}

/* A process stays in a folder that it renames. */
static void stay_inside(const Place *from, const Place *to) {
    char here[PATH_MAX], there[sizeof to->private + PATH_MAX];
    size_t length = strlen(from->name);
    if (subject || descriptor_path(AT_FDCWD, here) < 0 || strncmp(here, from->name, length))
        return;
    strcpy(stpcpy(there, to->path), here + length);
    if (!here[length] || here[length] == '/')
        KERNEL(chdir, there);
}

int renameat2(int from_at, const char *from_path, int to_at, const char *to_path, unsigned flags) {
    Place from, to;
    if (ANNOUNCE(RENAMING, from_at, from_path, 0, to_at, to_path) < 0 ||
        look(&from, from_at, from_path, NO_FOLLOW, LOOKED) < 0 ||
        resolve_new(&to, to_at, to_path, NO_FOLLOW) < 0 ||
        check_untracked_change(&from, CHANGED_UNTRACKED) < 0 ||
        check_untracked_change(&to, CHANGED_UNTRACKED) < 0)
        return -1;
    if (!from.name || !to.name || (from.side == OUTSIDE && to.side == OUTSIDE))
        return KERNEL(renameat2, from_at, from.path, to_at, to.path, flags);
    if (flags & ~RENAME_NOREPLACE)
        return fail(EINVAL); /* As on NFS. */
    if (!status_of(from.path, &from.status))
        return -1;
    status_of(to.path, &to.status);
    if (flags & RENAME_NOREPLACE)
        show_stand_in(&to);
    if (check_rename(&from, &to, flags) < 0)
        return -1;
    if (!strcmp(from.name, to.name))
        return 0;
    want_old_file(&from);
    replace_old_file(&to);
    unsigned hiding = !is_folder(&from) ? 0 : to.status.st_mode ? REMOVED : ABSENT;
    if (from.side != OUTSIDE && is_folder(&from))
        follow_old_files(from.private, false);
    if (take_over(&to, hiding) < 0 || carry(from.name, to.path) < 0)
        return -1;
    forget_copy(&to.status);
    if (to.side == OUTSIDE)
        doubt_copies();
    follow_old_files(to.path, true);
    stay_inside(&from, &to);
    return hide(&from);
}

int linkat(int from_at, const char *from_path, int to_at, const char *to_path, int flags) {
    Place from, to;
    int following = flags & AT_SYMLINK_FOLLOW ? FOLLOW : NO_FOLLOW;
    if (prepare_change(&from, from_at, from_path, following) < 0 ||
        prepare_new(&to, to_at, to_path) < 0)
        return -1;
    want_old_file(&from);
    if (from.flags & DECLARED) /* It may now change with no sign in its folder. */
        add_flags(from.name, COPIED, NULL);
    if (to.side == PRIVATE)
        count_event(LINKED, to.name);
    int result = KERNEL(linkat, from_at, from.path, to_at, to.path, flags);
    if (result == 0 || errno != EXDEV || (from.side != PRIVATE && to.side != PRIVATE))
        return result;
    /* Line by line, the two may well be on one device. */
    if (KERNEL(newfstatat, from_at, from.path, &from.status, following ? AT_SYMLINK_NOFOLLOW : 0) <
        0)
        return -1;
    return copy_item(from.path, to.path, &from.status);
}
