/* Folders' modes, and what the disk denies a task.
 *
 * A task's new mode for one of the disk's folders is only noted and shown, until the task retires.
 * A denial is a read: the script's account may have other rights, or an earlier task may give some.
 */
#include "view.h"

#include "table.h"

enum { MODE_SET = 'm', DENIED = 'd' }; /* Events. */

/* For the worker too. */
void tessel_view_show_mode(const char *folder, mode_t mode) {
    struct stat status;
    if (status_of(folder, &status)) {
        keep_status(SHOWN_MODE, &status, &(struct stat){.st_mode = S_IFDIR | (mode & 07777)});
        add_state(HAS_MODES);
    }
}

bool show_mode(struct stat *status) {
    struct stat shown;
    if (!S_ISDIR(status->st_mode) || !has_state(HAS_MODES) ||
        !find_status(SHOWN_MODE, status, &shown))
        return false;
    status->st_mode = shown.st_mode;
    return true;
}

/* A task may be given an earlier one's protected folder, which then reaches the disk while it runs.
 * The mode that it sets must hold for both. */
static void open_given_folder(const Place *place, mode_t mode) {
    struct stat own;
    if (place->flags & GIVEN && status_of(place->private, &own) && mode & ~own.st_mode & S_IWUSR)
        KERNEL(fchmodat, AT_FDCWD, place->private, (own.st_mode & 07777) | S_IWUSR);
}

static bool has_opened_given_folder(const char *name, int how) {
    char text[PATH_MAX + 1] = {MODE_SET};
    strncpy(text + 1, name, PATH_MAX - 1);
    const Entry *set = flags_of(name) & GIVEN ? find_entry(text) : NULL;
    return set && !(how & ~(set->size >> 6));
}

static int note_mode(const Place *place, mode_t mode) {
    if (place->side == OUTSIDE || place->flags & DECLARED || !S_ISDIR(place->status.st_mode))
        return FOR_KERNEL;
    if (place->side == DISK && geteuid() && geteuid() != place->status.st_uid &&
        !(place->flags & GIVEN)) {
        set_event(DENIED, place->name, W_OK);
        return fail(EPERM);
    }
    add_flags(place->name, COPIED, NULL);
    set_event(MODE_SET, place->name, mode & 07777);
    if (place->side == PRIVATE)
        return FOR_KERNEL;
    tessel_view_show_mode(place->name, mode);
    open_given_folder(place, mode);
    /* Nothing else can let the task into it. */
    return mode & ~place->status.st_mode & (S_IRUSR | S_IXUSR) ? FOR_KERNEL : 0;
}

int prepare_mode(Place *place, int at, const char *path, int following, mode_t mode) {
    int result = prepare_attributes(place, at, path, following) < 0 ? -1 : note_mode(place, mode);
    if (result == FOR_KERNEL)
        check_speculative_attributes(place);
    return result;
}

int prepare_mode_by_descriptor(int descriptor, mode_t mode) {
    Place place;
    struct stat status;
    char path[PATH_MAX];
    bool is_folder = is_viewing() && descriptor_path(descriptor, path) == 0 &&
                     status_of(path, &status) && S_ISDIR(status.st_mode);
    return is_folder ? prepare_mode(&place, descriptor, ".", FOLLOW, mode) : FOR_KERNEL;
}

int note_denial(const char *name, int how, int result) {
    if (result < 0 && (errno == EACCES || errno == EROFS))
        set_event(DENIED, name, how);
    return result;
}

int judge_access(const char *name, int how, int result) {
    struct stat status;
    int error = errno;
    if (has_state(HAS_MODES) && status_of(name, &status) && show_mode(&status))
        return !geteuid() || !(how & ~(status.st_mode >> 6)) ? 0 : fail(EACCES);
    if (result < 0 && error == EACCES && is_viewing() && has_opened_given_folder(name, how))
        return 0;
    errno = error;
    return note_denial(name, how, result);
}
