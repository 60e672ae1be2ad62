/* A library that the user preloads, as a profiler is. */
#define _GNU_SOURCE
#include <dlfcn.h>

static int (*next)(const char *);

__attribute__((constructor)) static void look_up(void) { next = dlsym(RTLD_NEXT, "unlink"); }

int unlink(const char *path) { return next(path); }
