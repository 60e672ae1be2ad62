/* Putting many small outputs on the disk at once, with no GIL. See `tessel.paths.small_files`.
 *
 * Each is written in a staging folder, out of the observer's sight, and gets its name by one rename,
 * which the observer logs. So a kill leaves it whole or absent, and no draft in the user's folder.
 */
#include "view.h"

#include "observer.h"

int tessel_displace(const char *from, const char *to, int known, const char *spare);
void tessel_log_date(uint64_t device, uint64_t inode, bool is_change, long found, long meant);
long tessel_log_true_time(uint64_t device, uint64_t inode, bool is_change, long found);

/* The draft's path and the final one follow this, each ending in a zero, and then the content. */
typedef struct {
    int64_t mark, time_ns;
    int64_t size; /* Negative if the draft has been written already. */
} NewFile;

static long write_draft(const char *draft, const char *content, long size, int mode) {
    long file = RAW(openat, AT_FDCWD, draft, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
    if (file < 0)
        return file;
    long count = 0;
    for (long at = 0; at < size && (count = RAW(write, file, content + at, size - at)) > 0;)
        at += count;
    long error = count < 0 ? count : size && !count ? -EIO : RAW(fchmod, file, mode);
    return RAW(close, file) ?: error; /* NFS tells of a full disk only now. */
}

static void give_time(const struct stat *status, bool is_change, long found, long meant) {
    if (meant != tessel_log_true_time(status->st_dev, status->st_ino, is_change, found))
        tessel_log_date(status->st_dev, status->st_ino, is_change, found, meant);
}

/* Do as `show_file` in `dates.py`. Returns the modification time that the disk has, or -1. */
static long show_times(const char *path, long when) {
    struct stat status;
    if (RAW(newfstatat, AT_FDCWD, path, &status, AT_SYMLINK_NOFOLLOW))
        return -1;
    long found = status.st_mtim.tv_sec * 1000000000 + status.st_mtim.tv_nsec;
    if (when == found || (when > found && when - found < 2000000000 && !status.st_mtim.tv_nsec)) {
        give_time(&status, false, found, when);
        give_time(&status, true, status.st_ctim.tv_sec * 1000000000 + status.st_ctim.tv_nsec, when);
    }
    return found;
}

/* A library that the user preloads may show Python another disk than the kernel's. */
bool tessel_can_put_files(void) {
    static int has_others = -1; /* To find out is slow. */
    if (!is_observed())
        return false;
    if (has_others < 0)
        has_others = has_others_in_front();
    return !has_others;
}

/* Returns how many are in place. It stops at any error, and leaves that file as it was. */
long tessel_put_files(const char *files, long count, int mode, int64_t *found_times) {
    long outer_mark = own_mark, done = 0;
    for (; done < count; done++) {
        NewFile file;
        memcpy(&file, files, sizeof file);
        const char *draft = files + sizeof file, *path = strchr(draft, 0) + 1;
        const char *content = strchr(path, 0) + 1;
        struct timespec time = {file.time_ns / 1000000000, file.time_ns % 1000000000};
        files = content + (file.size < 0 ? 0 : file.size);
        own_mark = file.mark;
        if ((file.size >= 0 && write_draft(draft, content, file.size, mode)) ||
            RAW(utimensat, AT_FDCWD, draft, ((struct timespec[]){time, time})) ||
            tessel_displace(draft, path, -1, NULL)) {
            if (file.size >= 0)
                RAW(unlinkat, AT_FDCWD, draft, 0);
            break;
        }
        found_times[done] = show_times(path, file.time_ns);
    }
    own_mark = outer_mark;
    return done;
}
