/* Preloaded, it makes every file system look like NFS or Lustre.

   DISK_AHEAD_NS  how far the server's clock is ahead of this machine's
   DISK_TICK_NS   the steps in which it moves
   DISK_KEEPS_NS  the steps in which a time that a program sets is kept

   A time that was set is stored far ahead, by which it is told from one that the clock gave. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/stat.h>

#define SET_SECONDS (1L << 33)
#define NEXT(name) ((__typeof__(name) *)dlsym(RTLD_NEXT, #name))

static long ahead, tick = 1, keeps = 1;

__attribute__((constructor)) static void configure(void) {
    if (getenv("DISK_AHEAD_NS")) ahead = atol(getenv("DISK_AHEAD_NS"));
    if (getenv("DISK_TICK_NS")) tick = atol(getenv("DISK_TICK_NS"));
    if (getenv("DISK_KEEPS_NS")) keeps = atol(getenv("DISK_KEEPS_NS"));
}

static void show(struct timespec *time) {
    int was_set = time->tv_sec >= SET_SECONDS;
    long ns = (time->tv_sec - was_set * SET_SECONDS) * 1000000000 + time->tv_nsec;
    ns = was_set ? ns / keeps * keeps : (ns + ahead) / tick * tick;
    *time = (struct timespec){ns / 1000000000, ns % 1000000000};
}

static int shown(int failed, struct stat64 *status) {
    if (!failed) show(&status->st_mtim), show(&status->st_ctim);
    return failed;
}

static const struct timespec *stored(const struct timespec *times, struct timespec *copy) {
    if (!times) return times;
    copy[0] = times[0], copy[1] = times[1], copy[1].tv_sec += SET_SECONDS;
    return copy;
}

int stat64(const char *path, struct stat64 *s) { return shown(NEXT(stat64)(path, s), s); }
int lstat64(const char *path, struct stat64 *s) { return shown(NEXT(lstat64)(path, s), s); }
int fstat64(int file, struct stat64 *s) { return shown(NEXT(fstat64)(file, s), s); }

int fstatat64(int folder, const char *path, struct stat64 *s, int flags) {
    return shown(NEXT(fstatat64)(folder, path, s, flags), s);
}

/* For a Python that was built against a C library from before 2021. */
int __xstat64(int form, const char *path, struct stat64 *s) { return stat64(path, s); }
int __lxstat64(int form, const char *path, struct stat64 *s) { return lstat64(path, s); }
int __fxstat64(int form, int file, struct stat64 *s) { return fstat64(file, s); }

int __fxstatat64(int form, int folder, const char *path, struct stat64 *s, int flags) {
    return fstatat64(folder, path, s, flags);
}

int utimensat(int folder, const char *path, const struct timespec times[2], int flags) {
    struct timespec copy[2];
    return NEXT(utimensat)(folder, path, stored(times, copy), flags);
}

int futimens(int file, const struct timespec times[2]) {
    struct timespec copy[2];
    return NEXT(futimens)(file, stored(times, copy));
}
