/* Ways to the kernel and to libc that pass no hook. The observer sees what `kernel` is asked. */
#include "view.h"

#include "faults.h"
#include "jail.h"
#include "observer.h"

long raw_kernel(long number, long a, long b, long c, long d, long e, long f) {
    long result;
#if defined(__x86_64__)
    register long r10 __asm__("r10") = d, r8 __asm__("r8") = e, r9 __asm__("r9") = f;
    __asm__ volatile("syscall"
                     : "=a"(result)
                     : "a"(number), "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9)
                     : "rcx", "r11", "memory");
#else
    int error = errno;
    result = NEXT(syscall)(number, a, b, c, d, e, f);
    result = result == -1 ? -errno : result;
    errno = error;
#endif
    return result;
}

static long checked_kernel(long number, long a, long b, long c, long d, long e, long f) {
    long result = changes_attributes(number) && is_jailed() ? change_own_attributes(number, a, b, c, d)
                                                            : raw_kernel(number, a, b, c, d, e, f);
    if (result >= 0 || result <= -4096)
        return result;
    fail(-result);
    if (is_disk_error(errno))
        check_system_call(number, (long[]){a, b, c, d, e, f});
    return -1;
}

long kernel(long number, long a, long b, long c, long d, long e, long f) {
    return OBSERVED_NUMBER(checked_kernel(number, a, b, c, d, e, f), number,
                           ((long[]){a, b, c, d, e, f}));
}

/* Before glibc 2.36, `dlsym` finds a function's oldest version. A port that is younger than
 * `version` has only one. */
void *next_symbol(const char *name, const char *version) {
    void *symbol = original_symbol(name, version);
    symbol = symbol || !version ? symbol : dlvsym(RTLD_NEXT, name, version);
    return symbol ? symbol : dlsym(RTLD_NEXT, name);
}

bool status_of(const char *path, struct stat *status) {
    if (KERNEL(newfstatat, AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW) == 0)
        return true;
    memset(status, 0, sizeof *status);
    return false;
}

/* Stops at the first visit that does not return 0, and returns what that did. */
int each_entry(const char *folder, Visitor *visit, void *context) {
    int descriptor = KERNEL(openat, AT_FDCWD, folder, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (descriptor < 0)
        return -1;
    keep_access_time(descriptor);
    _Alignas(struct dirent64) char block[4096];
    long size = 0;
    int result = 0;
    while (!result && (size = KERNEL(getdents64, descriptor, block, sizeof block)) > 0) {
        for (long at = 0; !result && at < size;) {
            struct dirent64 *entry = (struct dirent64 *)(block + at);
            result = visit(entry, context);
            at += entry->d_reclen;
        }
    }
    KERNEL(close, descriptor);
    return size < 0 ? -1 : result;
}

/* Shells define a `getenv` of their own. */
char **find_variable(char *const *environment, const char *name) {
    size_t length = strlen(name);
    for (; environment && *environment; environment++)
        if (!strncmp(*environment, name, length) && (*environment)[length] == '=')
            return (char **)environment;
    return NULL;
}
