/* Shared mappings that reach a file's bytes by no `mmap` which the observer has seen. */
#include "view.h"

#include "observer.h"

#include <sys/mman.h>

/* A bit for each stretch of addresses that has had one, since compilers call `mprotect` often. */
enum { STRETCH_BYTES = 1 << 16, STRETCHES = 1 << 18 };
static unsigned char had_mapping[STRETCHES / 8];

static bool mark_stretches(unsigned long start, unsigned long size, bool is_new) {
    bool had_any = false;
    unsigned long first = start / STRETCH_BYTES, last = (start + size) / STRETCH_BYTES;
    for (unsigned long at = first; at <= last && at < first + STRETCHES; at++) {
        unsigned char *byte = &had_mapping[at % STRETCHES / 8];
        had_any |= (is_new ? __atomic_fetch_or(byte, 1 << at % 8, __ATOMIC_RELAXED) : *byte) >> at % 8 & 1;
    }
    return had_any;
}

void saw_shared_mapping(long start, long size) { mark_stretches(start, size, true); }

typedef struct {
    unsigned long start, end, growth;
    bool become_writable;
} Addresses;

static void expect_row(const char *row, void *context) {
    const Addresses *wanted = context;
    unsigned long start, end, offset, inode;
    char rights[5];
    const char *path = strchr(row, '/');
    if (!path || sscanf(row, "%lx-%lx %4s %lx %*s %lu", &start, &end, rights, &offset, &inode) < 5 ||
        rights[3] != 's' || end <= wanted->start || start >= wanted->end)
        return;
    saw_shared_mapping(start, end - start);
    unsigned long first = start > wanted->start ? start : wanted->start;
    unsigned long size = (end < wanted->end ? end : wanted->end) - first + wanted->growth;
    if (rights[1] == 'w' || wanted->become_writable)
        expect_mapped_writes(path, inode, first, offset + first - start, (size + getpagesize() - 1) & -getpagesize());
}

/* With no `process`, it is this one. */
__attribute__((noinline)) void each_mapping(pid_t process, void (*visit)(const char *, void *),
                                            void *context) {
    char text[2 * PATH_MAX], *end = text;
    sprintf(text, process ? "/proc/%d/maps" : "/proc/self/maps", process);
    int error = errno, file = RAW(openat, AT_FDCWD, text, O_RDONLY | O_CLOEXEC);
    for (long size; (size = RAW(read, file, end, text + sizeof text - end)) > 0;) {
        char *row = text;
        end += size;
        for (char *stop; (stop = memchr(row, '\n', end - row)); row = stop + 1) {
            *stop = 0;
            visit(row, context);
        }
        end = (char *)memmove(text, row, end - row) + (end - row);
    }
    RAW(close, file);
    errno = error;
}

static void expect_writes(Addresses wanted) { each_mapping(0, expect_row, &wanted); }

static void before_protecting(void *address, size_t size, int protection) {
    if (protection & PROT_WRITE && is_observed() && mark_stretches((long)address, size, false))
        expect_writes((Addresses){(long)address, (long)address + size, .become_writable = true});
}

int mprotect(void *address, size_t size, int protection) {
    before_protecting(address, size, protection);
    long error = RAW(mprotect, address, size, protection);
    return error ? fail(-error) : 0;
}

int pkey_mprotect(void *address, size_t size, int protection, int key) {
    before_protecting(address, size, protection);
    return NEXT(pkey_mprotect)(address, size, protection, key);
}

void *mremap(void *address, size_t size, size_t new_size, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    void *wanted = flags & ~MREMAP_MAYMOVE ? va_arg(rest, void *) : NULL;
    va_end(rest);
    bool may_be_shared = is_observed() && mark_stretches((long)address, 0, false);
    if (may_be_shared && new_size > size)
        expect_writes((Addresses){(long)address, (long)address + 1, new_size - 1});
    long result = KERNEL(mremap, address, size, new_size, flags, wanted);
    if (may_be_shared && result != -1) {
        saw_shared_mapping(result, new_size);
        remap_outlets((long)address, size, result, new_size);
    }
    return (void *)result;
}

int munmap(void *address, size_t size) {
    /* With the lock, no other thread's new mapping at this address is taken for the old one. */
    bool may_be_shared = is_observed() && mark_stretches((long)address, 0, false) && take_log_lock();
    long error = RAW(munmap, address, size);
    if (may_be_shared && !error)
        end_outlets((long)address, size);
    if (may_be_shared)
        give_log_lock();
    return error ? fail(-error) : 0;
}

/* For `observer.py`: those that were made before the run. */
void tessel_log_adopt_mappings(void) {
    if (is_observed())
        expect_writes((Addresses){0, ULONG_MAX});
}
