/* Keeping a file of the disk's and a task's copy of it one file, for all of the task's processes.
 *
 * The process that makes the copy moves its descriptors there, and the copy shows the old inode.
 * Mappings, and other processes' descriptors, cannot be moved. With any of those the file is *split*:
 * the attempt is void, and the next is given a copy from the start.
 */
#include "view.h"

#include "faults.h"

#include <pthread.h>

enum { SPLIT = 's', RENAMED = 'I' }; /* Events. */

__attribute__((constructor)) static void count_processes(void) {
    note_holder();
    pthread_atfork(NULL, NULL, note_holder);
}

typedef struct {
    const Place *file;
    pid_t process;
    bool is_held;
} Search;

static int check_descriptor(const struct dirent64 *entry, void *context) {
    Search *search = context;
    char link[64], path[PATH_MAX];
    sprintf(link, "/proc/%d/fd/%.16s", search->process, entry->d_name);
    long length = KERNEL(readlinkat, AT_FDCWD, link, path, sizeof path - 1);
    path[length < 0 ? 0 : length] = 0;
    return search->is_held |= !strcmp(path, search->file->name);
}

static void check_mapping(const char *row, void *context) {
    Search *search = context;
    const char *path = strchr(row, '/');
    search->is_held |= path && !strcmp(path, search->file->name);
}

static bool holds(pid_t process, const void *file) {
    char folder[32];
    Search search = {file, process};
    sprintf(folder, "/proc/%d/fd", process);
    if (each_entry(folder, check_descriptor, &search) == 0)
        each_mapping(process, check_mapping, &search);
    return search.is_held;
}

/* `file` is as it was resolved before the copy was made. */
void switch_to_copy(const Place *file, const char *copy, bool is_update) {
    int error = errno;
    struct stat status;
    move_descriptors(&file->status, copy);
    if (!(file->flags & HIDING) && S_ISREG(file->status.st_mode)) {
        if (is_update && status_of(copy, &status)) {
            keep_status(ORIGINAL, &status, &file->status);
            add_state(HAS_ORIGINALS);
        }
        if (file->flags & READ && any_holder(holds, file))
            count_event(SPLIT, file->name);
    }
    errno = error;
}

/* One of the script's files is now at this real path. See `Write.moved_from`. */
void note_renamed(const Place *file, const char *path) {
    struct stat status;
    bool is_given = (file->flags & (GIVEN | DECLARED)) == GIVEN && !has_event(UNLINKED, file->name);
    bool is_scripts = file->side == DISK || is_given;
    if (S_ISREG(file->status.st_mode) && is_scripts && status_of(path, &status)) {
        keep_status(RENAMED, &status, &file->status);
        add_state(HAS_ORIGINALS);
    }
}

/* Something leaves the view, where its inodes may be freed unseen. */
void doubt_copies(void) {
    if (has_state(HAS_ORIGINALS))
        note_quietly(RENAMED, "/");
}

/* After a file has been opened. Another process may have copied it meanwhile. */
void check_opened(const Place *place) {
    if (place->side == DISK && S_ISREG(place->status.st_mode) && flags_of(place->name) & WRITTEN)
        count_event(SPLIT, place->name);
}

/* Before a private file loses a name. Another may get its inode. */
void forget_copy(const struct stat *status) {
    struct stat original;
    if (status->st_nlink != 1 || !has_state(HAS_ORIGINALS))
        return;
    if (find_status(ORIGINAL, status, &original))
        keep_status(ORIGINAL, status, status);
    if (find_status(RENAMED, status, &original))
        keep_status(RENAMED, status, &(struct stat){0});
}

void show_old_inode(struct stat *status) {
    struct stat original;
    if (has_state(HAS_ORIGINALS) && find_status(ORIGINAL, status, &original)) {
        status->st_dev = original.st_dev;
        status->st_ino = original.st_ino;
    }
}
