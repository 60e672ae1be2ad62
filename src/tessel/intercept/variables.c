/* Which environment variables a process reads and sets. `tessel.intercept.variables` drives it. */
#include "view.h"

#include "logins.h"
#include "observer.h"
#include "variables.h"

#include <locale.h>
#include <pthread.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <time.h>

enum { MOST_TOUCHES = 8192, TOUCH_BYTES = 256 };

/* A touch is a letter and a name, or the letter alone for all names. Only the first counts. */
struct {
    uint32_t is_on, count, changes;
    char touches[MOST_TOUCHES][TOUCH_BYTES];
} tessel_variables;

void tessel_variables_note(int letter, const char *name) {
    if (name && letter == 'r')
        note_setting(name, tessel_variables.is_on);
    if (!tessel_variables.is_on || !name)
        return;
    char touch[TOUCH_BYTES] = {letter};
    size_t size = strcspn(name, "=");
    memcpy(touch + 1, name, size < TOUCH_BYTES - 1 ? size : 0);
    bool is_copying = false; /* A copy of `os.environ` lists it, and then looks up each name. */
    for (uint32_t at = 0; at < tessel_variables.count && at < MOST_TOUCHES; at++) {
        if (!strcmp(touch, tessel_variables.touches[at]))
            return;
        is_copying |= !strcmp("R", tessel_variables.touches[at]);
    }
    if (letter == 'R' && !is_copying)
        note_setting(name, true);
    uint32_t at = __atomic_fetch_add(&tessel_variables.count, 1, __ATOMIC_RELAXED);
    if (at < MOST_TOUCHES)
        memcpy(tessel_variables.touches[at], touch, TOUCH_BYTES);
}

static void note_read(const char *name) { tessel_variables_note('r', name); }

/* A walk of `environ` passes no hook. So in a worker that points to a copy of the list, in a mapped
 * file, and the kernel says whether the copy's first page has been read. */
enum { COPY_BYTES = 1 << 21 };
static char **copy, **original;
static int pages = -1;

char **tessel_variables_list(void) { return copy && environ == copy ? original : environ; }

void tessel_variables_note_walk(void) {
    uint64_t entry = -1; /* With no answer, it counts as read. */
    if (copy)
        RAW(pread64, pages, &entry, sizeof entry, (size_t)copy / getpagesize() * sizeof entry);
    if (entry >> 63) {
        uint32_t was_on = tessel_variables.is_on;
        tessel_variables.is_on = true;
        note_read("");
        tessel_variables.is_on = was_on;
    }
}

void tessel_variables_expect_walk(void) {
    if (copy && environ == copy) {
        RAW(madvise, copy, COPY_BYTES, MADV_DONTNEED);
        return;
    }
    long size = sizeof *environ, file = RAW(memfd_create, "environ", MFD_CLOEXEC);
    for (char **each = environ; each && *each; each++)
        size += sizeof *each;
    if (pages < 0)
        pages = RAW(openat, AT_FDCWD, "/proc/self/pagemap", O_RDONLY | O_CLOEXEC);
    bool is_written = size <= COPY_BYTES && RAW(write, file, environ, size) == size;
    long start = is_written ? RAW(mmap, copy, COPY_BYTES, PROT_READ | PROT_WRITE,
                                  MAP_PRIVATE | (copy ? MAP_FIXED : 0), file, 0)
                            : -1;
    RAW(close, file);
    original = environ;
    if ((copy = start < 0 ? NULL : (char **)start))
        environ = copy;
}

static bool show_original(void) {
    char **expected = copy;
    return copy && __atomic_compare_exchange_n(&environ, &expected, original, false,
                                               __ATOMIC_RELAXED, __ATOMIC_RELAXED);
}

static void before_change(void) {
    if (pages >= 0 && tessel_variables.is_on)
        tessel_variables_note_walk();
    show_original();
}

static int note_change(const char *name, int result) {
    tessel_variables_note('w', result ? NULL : name);
    tessel_variables.changes += tessel_variables.is_on;
    if (pages >= 0)
        tessel_variables_expect_walk();
    return result;
}

void note_environment(char *const *environment) {
    note_read(environment == environ ? "" : NULL);
    expect_piped_text();
}

#define CHANGE(name, function, ...) (before_change(), note_change(name, NEXT(function)(__VA_ARGS__)))

/* An allocator may ask before anything can be looked up. */
char *getenv(const char *name) {
    size_t size = strlen(name);
    note_read(size ? name : NULL);
    for (char **each = tessel_variables_list(); size && each && *each; each++)
        if (!strncmp(*each, name, size) && (*each)[size] == '=')
            return *each + size + 1;
    return NULL;
}

char *secure_getenv(const char *name) { return getauxval(AT_SECURE) ? NULL : getenv(name); }

int setenv(const char *name, const char *value, int replaces) {
    note_read(replaces ? NULL : name);
    if (!replaces && name && getenv(name))
        return 0;
    return CHANGE(name, setenv, name, value, replaces);
}

int putenv(char *setting) { return CHANGE(setting, putenv, setting); }
int unsetenv(const char *name) { return CHANGE(name, unsetenv, name); }
int clearenv(void) { return CHANGE("", clearenv); }

/* The C library's own reads pass no hook. */
char *setlocale(int category, const char *name) {
    note_read(name && !*name ? "" : NULL);
    return NEXT(setlocale)(category, name);
}

static void show_copy(bool *was_shown) {
    if (*was_shown && copy)
        environ = copy;
}

#define IN_TIME_ZONE(name, ...)                                                                    \
    ({                                                                                             \
        __attribute__((cleanup(show_copy))) bool was_shown = show_original();                      \
        note_read("TZ");                                                                           \
        NEXT(name)(__VA_ARGS__);                                                                   \
    })
void tzset(void) { IN_TIME_ZONE(tzset); }
time_t mktime(struct tm *parts) { return IN_TIME_ZONE(mktime, parts); }
char *ctime(const time_t *time) { return IN_TIME_ZONE(ctime, time); }
struct tm *localtime(const time_t *time) { return IN_TIME_ZONE(localtime, time); }
struct tm *localtime_r(const time_t *time, struct tm *parts) {
    return IN_TIME_ZONE(localtime_r, time, parts);
}

/* What a forked child reads is lost with it. */
static void before_fork(void) {
    note_read("");
    tessel_variables_note('R', "");
}

static void in_child(void) {
    show_original();
    copy = NULL;
    pages = -1;
}

__attribute__((constructor)) static void follow_forks(void) {
    pthread_atfork(before_fork, NULL, in_child);
}
