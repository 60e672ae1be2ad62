/* What a task is told of a file's status.
 *
 * Nothing shows which fields compiled code goes on to use, so it may have *asked* for the time. In
 * a worker Python says so itself; see `tessel.worker.files.statuses`. A file that is a link to the
 * store's is shown as the task's own: with one name, and the time that it has in this call.
 */
#include "view.h"

#include "faults.h"
#include "jail.h"
#include "observer.h"

#include <link.h>
#include <sys/sysmacros.h>

enum { MAYBE = 1, OF_FOLDER = 4 }; /* `statuses.py` has the same numbers. */

static uintptr_t pythons_start, pythons_size;

static int find_python(struct dl_phdr_info *loaded, size_t size, void *function) {
    for (int at = 0; at < loaded->dlpi_phnum; at++) {
        const ElfW(Phdr) *part = &loaded->dlpi_phdr[at];
        uintptr_t start = loaded->dlpi_addr + part->p_vaddr;
        if (part->p_type == PT_LOAD && (uintptr_t)function - start < part->p_memsz) {
            pythons_start = start;
            pythons_size = part->p_memsz;
        }
    }
    return 0;
}

/* Takes any function of the interpreter's. */
void tessel_view_trust(void *function) { dl_iterate_phdr(find_python, function); }

void disguise(struct stat *status) {
    if (status->st_nlink > 1 && S_ISREG(status->st_mode) && is_on_nodes_disk(status) &&
        find_shared_time(status->st_ino, &status->st_mtim)) {
        status->st_nlink = 1;
        show_change_time(status, true);
    } else if (is_on_nodes_disk(status)) {
        show_change_time(status, false);
    }
    struct timespec finer; /* Than the node's disk keeps. */
    if (!status->st_mtim.tv_nsec && is_on_nodes_disk(status) &&
        find_shared_time(status->st_ino, &finer) && finer.tv_sec == status->st_mtim.tv_sec)
        status->st_mtim = finer;
    if (S_ISREG(status->st_mode) && is_jailed())
        show_unlinked(status);
    show_mode(status);
    show_old_inode(status);
}

int tell_status(int result, struct stat *status, const void *caller) {
    if (!result)
        show_true_times(status);
    if (result || !is_viewing())
        return result;
    if ((uintptr_t)caller - pythons_start >= pythons_size)
        tessel_view_ask(status->st_ino, S_ISDIR(status->st_mode) ? OF_FOLDER : MAYBE);
    disguise(status);
    return 0;
}

static struct stat plain_status(const struct statx *status) {
    return (struct stat){.st_dev = makedev(status->stx_dev_major, status->stx_dev_minor),
                         .st_ino = status->stx_ino,
                         .st_mode = status->stx_mode,
                         .st_nlink = status->stx_nlink,
                         .st_mtim = {status->stx_mtime.tv_sec, status->stx_mtime.tv_nsec},
                         .st_ctim = {status->stx_ctime.tv_sec, status->stx_ctime.tv_nsec}};
}

static void extend_status(const struct stat *plain, struct statx *status) {
    status->stx_nlink = plain->st_nlink;
    status->stx_mode = plain->st_mode;
    status->stx_ino = plain->st_ino;
    status->stx_dev_major = major(plain->st_dev);
    status->stx_dev_minor = minor(plain->st_dev);
    status->stx_mtime = (struct statx_timestamp){plain->st_mtim.tv_sec, plain->st_mtim.tv_nsec};
    status->stx_ctime = (struct statx_timestamp){plain->st_ctim.tv_sec, plain->st_ctim.tv_nsec};
}

int tell_extended_status(int result, struct statx *status, unsigned mask) {
    if (result)
        return result;
    struct stat plain = plain_status(status);
    if (mask & (STATX_MTIME | STATX_CTIME))
        tell_status(0, &plain, NULL);
    else if (is_viewing())
        disguise(&plain);
    extend_status(&plain, status);
    return 0;
}

/* A private folder seems to be on the device of the nearest one on the disk. */
static void show_device(char *name, struct stat *status) {
    struct stat above;
    for (char *slash; !status_of(name, &above) && (slash = strrchr(name, '/')) > name;)
        *slash = 0;
    if (above.st_mode && above.st_dev != status->st_dev) {
        status->st_dev = above.st_dev;
        status->st_ino |= MOVED_INODE;
    }
}

/* `path` is as the kernel was given it. If it is empty, `at` is the folder. */
int tell_of_folder(int result, int at, const char *path, struct stat *status) {
    if (result || !S_ISDIR(status->st_mode) || !is_viewing())
        return result;
    char private[ROOT_MAX + PATH_MAX + 1], *real = stpcpy(private, view_root());
    struct stat own;
    int error = errno;
    if (path && *path)
        *stpncpy(real, path, PATH_MAX - 1) = 0;
    else if (descriptor_path(at, real) < 0)
        *real = 0;
    char *name = without_root(real);
    if (name != real)
        show_device(name, status);
    else if (has_event(NEW_NAMES, name) && status_of(private, &own))
        status->st_mtim = status->st_ctim = own.st_mtim;
    errno = error;
    return 0;
}

int tell_extended_of_folder(int result, int at, const char *path, struct statx *status) {
    if (result)
        return result;
    struct stat plain = plain_status(status);
    tell_of_folder(0, at, path, &plain);
    extend_status(&plain, status);
    return 0;
}

/* Returns which of a system call's arguments gets a status, or 0. */
int status_argument(long number) {
#ifdef SYS_stat
    if (number == SYS_stat || number == SYS_lstat)
        return 1;
#endif
    return number == SYS_fstat ? 1 : number == SYS_newfstatat ? 2 : number == SYS_statx ? 4 : 0;
}

/* After such a call has succeeded. */
void tell_numbered_status(long number, void *status, unsigned mask) {
    if (number == SYS_statx)
        tell_extended_status(0, status, mask);
    else
        tell_status(0, status, NULL);
}

/* Returns the script's path for a descriptor of one of the store's files, or NULL. */
const char *shared_name(int descriptor, char *path) {
    if (!is_viewing() || descriptor_path(descriptor, path) < 0)
        return NULL;
    struct stat status;
    const char *name = without_root(path);
    return flags_of(name) & SHARED && status_of(path, &status) && status.st_nlink > 1 ? name : NULL;
}

/* The task may have set a folder's time. */
void note_dating(const Place *place) {
    if (place->side == PRIVATE && S_ISDIR(place->status.st_mode)) {
        add_flags(place->name, DATED, NULL);
        add_state(HAS_DATES);
    }
}

void note_dating_by_descriptor(int descriptor) {
    Place place;
    struct stat status;
    char path[PATH_MAX];
    int error = errno;
    if (is_viewing() && descriptor_path(descriptor, path) == 0 && status_of(path, &status) &&
        S_ISDIR(status.st_mode) && resolve(&place, descriptor, ".", FOLLOW) == 0)
        note_dating(&place);
    errno = error;
}
