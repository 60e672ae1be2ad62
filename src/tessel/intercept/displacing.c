/* Taking a name from one known file, and never from another that a stranger has just put there.
 *
 * The undo log has this as a plain rename or removal. See `tessel.paths.displacing`.
 */
#include "view.h"

#include "observer.h"

static long move(const char *from, const char *to, int flags) {
    return RAW(renameat2, AT_FDCWD, from, AT_FDCWD, to, flags);
}

/* NFS and Lustre take no flags for a rename, and some file systems have no links either. */
static long move_to_free_name(const char *from, const char *to) {
    long error = move(from, to, RENAME_NOREPLACE);
    if (error != -EINVAL || (error = RAW(linkat, AT_FDCWD, from, AT_FDCWD, to, 0)) == -EEXIST)
        return error;
    return error ? move(from, to, 0) : RAW(unlinkat, AT_FDCWD, from, 0);
}

static bool is_at(int file, const char *path) {
    struct stat known, found;
    return !RAW(fstat, file, &known) &&
           !RAW(newfstatat, AT_FDCWD, path, &found, AT_SYMLINK_NOFOLLOW) &&
           known.st_ino == found.st_ino;
}

static long displace(const char *from, const char *to, int known, const char *spare) {
    if (known < 0)
        return move_to_free_name(from, to);
    long error = from ? move(from, to, RENAME_EXCHANGE) : -EINVAL;
    if (!error)
        return is_at(known, from) ? RAW(unlinkat, AT_FDCWD, from, 0)
                                  : move(from, to, RENAME_EXCHANGE) ?: -EEXIST;
    if (error != -EINVAL || (error = move(to, spare, 0)))
        return error;
    error = !is_at(known, spare) ? -EEXIST : from ? move_to_free_name(from, to) : 0;
    return error ? move_to_free_name(spare, to) ?: error : RAW(unlinkat, AT_FDCWD, spare, 0);
}

static int as_result(long error) { return error ? fail(-error) : 0; }

/* With no `from`, `to` is removed. `known` is a descriptor, or -1. Returns 0 or an error's number. */
int tessel_displace(const char *from, const char *to, int known, const char *spare) {
#define WORK as_result(displace(from, to, known, spare))
    long result = from ? OBSERVED(WORK, renameat2, AT_FDCWD, from, AT_FDCWD, to)
                       : OBSERVED(WORK, unlinkat, AT_FDCWD, to);
    return result < 0 ? errno : 0;
}
