/* System calls by number, as `syscall` is given them and as foreign programs make them. */
#include "view.h"

#include "observer.h"

enum { NONE = -1, IO_URING_SETUP = 425, OPENAT2 = 437, FACCESSAT2 = 439, FCHMODAT2 = 452 };

const PathCall path_calls[] = {
    /* number, action, at, path, flags, second at, second path */
    {SYS_openat, OPENS, 0, 1, 2},
    {SYS_newfstatat, LOOKS, 0, 1, 3},
    {SYS_statx, LOOKS, 0, 1, 2},
    {SYS_faccessat, LOOKS, 0, 1, NONE},
    {FACCESSAT2, LOOKS, 0, 1, 3},
    {SYS_chdir, LOOKS, NONE, 0, NONE},
    {SYS_statfs, LOOKS, NONE, 0, NONE},
    {SYS_getxattr, LOOKS, NONE, 0, NONE},
    {SYS_listxattr, LOOKS, NONE, 0, NONE},
    {SYS_lgetxattr, LOOKS_AT_LINK, NONE, 0, NONE},
    {SYS_llistxattr, LOOKS_AT_LINK, NONE, 0, NONE},
    {SYS_readlinkat, READS_LINK, 0, 1, NONE},
    {SYS_execve, EXECUTES, NONE, 0, NONE},
    {SYS_mkdirat, MAKES, 0, 1, NONE},
    {SYS_mknodat, MAKES, 0, 1, NONE},
    {SYS_symlinkat, MAKES, 1, 2, NONE},
    {SYS_truncate, CHANGES, NONE, 0, NONE},
    {SYS_fchmodat, CHANGES, 0, 1, NONE},
    {FCHMODAT2, CHANGES, 0, 1, 3},
    {SYS_fchownat, CHANGES, 0, 1, 4},
    {SYS_utimensat, CHANGES, 0, 1, 3},
    {SYS_setxattr, CHANGES, NONE, 0, NONE},
    {SYS_removexattr, CHANGES, NONE, 0, NONE},
    {SYS_lsetxattr, CHANGES, NONE, 0, NONE},
    {SYS_lremovexattr, CHANGES, NONE, 0, NONE},
    {SYS_unlinkat, UNLINKS, 0, 1, 2},
    {SYS_renameat2, RENAMES, 0, 1, 4, 2, 3},
    {SYS_linkat, LINKS, 0, 1, 4, 2, 3},
    /* Callers do without these, as on an older kernel. */
    {OPENAT2, IS_MISSING, NONE, NONE, NONE},
    {IO_URING_SETUP, IS_MISSING, NONE, NONE, NONE},
#ifdef SYS_renameat
    {SYS_renameat, RENAMES, 0, 1, NONE, 2, 3},
#endif
#ifdef SYS_open /* Younger ports have only the calls above. */
    {SYS_open, OPENS, NONE, 0, 1},
    {SYS_creat, OPENS, NONE, 0, NONE},
    {SYS_stat, LOOKS, NONE, 0, NONE},
    {SYS_access, LOOKS, NONE, 0, NONE},
    {SYS_lstat, LOOKS_AT_LINK, NONE, 0, NONE},
    {SYS_readlink, READS_LINK, NONE, 0, NONE},
    {SYS_mkdir, MAKES, NONE, 0, NONE},
    {SYS_mknod, MAKES, NONE, 0, NONE},
    {SYS_symlink, MAKES, NONE, 1, NONE},
    {SYS_chmod, CHANGES, NONE, 0, NONE},
    {SYS_chown, CHANGES, NONE, 0, NONE},
    {SYS_lchown, CHANGES, NONE, 0, NONE},
    {SYS_futimesat, CHANGES, 0, 1, NONE},
    {SYS_utime, CHANGES, NONE, 0, NONE},
    {SYS_utimes, CHANGES, NONE, 0, NONE},
    {SYS_unlink, UNLINKS, NONE, 0, NONE},
    {SYS_rmdir, REMOVES_FOLDER, NONE, 0, NONE},
    {SYS_rename, RENAMES, NONE, 0, NONE, NONE, 1},
    {SYS_link, LINKS, NONE, 0, NONE, NONE, 1},
#endif
    {NONE},
};

const PathCall *find_path_call(long number) {
    const PathCall *call = path_calls;
    while (call->number != NONE && call->number != number)
        call++;
    return call->number == NONE ? NULL : call;
}

const FileCall file_calls[] = {
    /* number, action, file, size, offset */
    {SYS_write, WRITES, 0, 2},
    {SYS_close, CLOSES},
    {SYS_mmap, MAPS, 4, 1, 5},
    {SYS_pwrite64, WRITES, 0, 2, 3},
    {SYS_writev, WRITES_PARTS, 0, 2},
    {SYS_pwritev, WRITES_PARTS, 0, 2, 3},
    {SYS_pwritev2, WRITES_PARTS, 0, 2, 3},
    {SYS_sendfile, COPIES, 0, 3},
    {SYS_copy_file_range, COPIES, 2, 4, 3},
    {SYS_splice, COPIES, 2, 4, 3},
    {SYS_ftruncate, TRUNCATES, 0, 0, 1},
    {SYS_fallocate, ALLOCATES, 0, 3, 2},
    {SYS_fsync, SYNCS},
    {SYS_fdatasync, SYNCS},
    {SYS_fchmod, DESCRIBES},
    {SYS_fchown, DESCRIBES},
    {SYS_fsetxattr, DESCRIBES},
    {SYS_fremovexattr, DESCRIBES},
    {NONE},
};

const FileCall *find_file_call(long number) {
    const FileCall *call = file_calls;
    while (call->number != NONE && call->number != number)
        call++;
    return call->number == NONE ? NULL : call;
}

int flags_of_call(const PathCall *call, const long with[6]) {
    if (call->flags != NONE)
        return with[call->flags];
    bool is_of_link = call->number == SYS_lsetxattr || call->number == SYS_lremovexattr;
#ifdef SYS_lchown
    is_of_link |= call->number == SYS_lchown;
#endif
    return call->action == OPENS            ? O_WRONLY | O_CREAT | O_TRUNC
           : call->action == REMOVES_FOLDER ? AT_REMOVEDIR
           : is_of_link                     ? AT_SYMLINK_NOFOLLOW
                                            : 0;
}

static bool changes_mode(long number) {
#ifdef SYS_chmod
    if (number == SYS_chmod)
        return true;
#endif
    return number == SYS_fchmodat || number == FCHMODAT2;
}

/* Returns whether the kernel is to make the call, `with` a path that lies in `place`. If not, the
 * call has been made or has failed, with `result`. */
bool redirect(const PathCall *call, long with[6], Place *place, long *result) {
    int at = call->at == NONE ? AT_FDCWD : with[call->at];
    int second_at = call->second_at == NONE ? AT_FDCWD : with[call->second_at];
    int flags = flags_of_call(call, with);
    const char *path = call->path == NONE ? NULL : (char *)with[call->path];
    switch (call->action) {
    case OPENS:
        *result = prepare_open(place, at, path, flags, NULL);
        break;
    case LOOKS:
        *result = look(place, at, path, FOLLOWING(flags), LOOKED);
        break;
    case LOOKS_AT_LINK:
    case READS_LINK:
        *result = look(place, at, path, NO_FOLLOW, LOOKED);
        break;
    case EXECUTES:
        *result = look(place, at, path, FOLLOW, EXECUTED);
        break;
    case MAKES:
        *result = prepare_new(place, at, path);
        break;
    case CHANGES:
        if (changes_mode(call->number)) {
            *result = prepare_mode(place, at, path, FOLLOWING(flags), with[call->path + 1]);
            with[call->path] = (long)place->path;
            return *result == FOR_KERNEL;
        }
        *result = prepare_change(place, at, path, FOLLOWING(flags));
        if (owned(at, *result) == 0)
            note_dating(place);
        break;
    case UNLINKS:
    case REMOVES_FOLDER:
        *result = unlinkat(at, path, flags);
        return false;
    case RENAMES:
        *result = renameat2(at, path, second_at, (char *)with[call->second_path], flags);
        return false;
    case LINKS:
        *result = linkat(at, path, second_at, (char *)with[call->second_path], flags);
        return false;
    case IS_MISSING:
        *result = fail(ENOSYS);
    }
    if (*result == 0 && (call->action == LOOKS || call->action == LOOKS_AT_LINK))
        ask_status(place, at, NULL);
    if (*result == 0)
        with[call->path] = (long)place->path;
    return *result == 0;
}
