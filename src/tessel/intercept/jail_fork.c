/* Forking a scout. It is jailed before any Python runs in it, since even a finalizer can write.
 *
 * The kernel checks a path when it is opened. So the child first gives up what it has inherited
 * open: descriptors, whose offsets and locks it would share even to read, and shared memory.
 */
#include <Python.h>

#undef _GNU_SOURCE
#include "view.h"

#include "jail.h"
#include "observer.h"
#include "table.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/uio.h>
#include <sys/wait.h>

/* Programs that are not Python load this library too. */
#pragma weak PyOS_AfterFork_Child
#pragma weak PyOS_AfterFork_Parent
#pragma weak PyOS_BeforeFork

enum { MOST_MAPPINGS = 1024, COPIED_BYTES = 1 << 24, MOST_COPIED_BYTES = 1 << 28 };

/* `_Plan` in `tessel.script.ahead.jail` has the same fields. */
typedef struct {
    const char *library, *folder, *root;
    const int *kept; /* The descriptors that stay as they are. The list ends with -1. */
    int report;      /* One of those, for an error's number. It is -1 if the parent does not listen. */
    int landlock_version;
} Plan;

static pid_t script, scout;
static int table_file = -1;

/* A scout passes for the script, to the script's own code and to Tessel's. */
pid_t getpid(void) {
    pid_t own = RAW(getpid, 0);
    return own == scout ? script : own;
}

/* `path` is absolute, and has room for PATH_MAX bytes. */
void translate_own_process(char *path) {
    char *rest;
    if (scout && !strncmp(path, "/proc/", 6) && strtol(path + 6, &rest, 10) == script &&
        (*rest == '/' || !*rest) && strlen(path) < PATH_MAX - 4 && RAW(getpid, 0) == scout) {
        memmove(path + 10, rest, strlen(rest) + 1);
        memcpy(path + 6, "self", 4);
    }
}

typedef struct {
    const int *kept;
    int null, listing;
} Blanking;

static int blank_descriptor(const struct dirent64 *item, void *context) {
    const Blanking *blanking = context;
    int descriptor = atoi(item->d_name);
    for (const int *kept = blanking->kept; *kept >= 0; kept++)
        if (*kept == descriptor)
            return 0;
    if (is_dots(item->d_name) || descriptor == blanking->null || descriptor == blanking->listing)
        return 0;
    int flags = KERNEL(fcntl, descriptor, F_GETFD) ? O_CLOEXEC : 0;
    return KERNEL(dup3, blanking->null, descriptor, flags) < 0 ? -1 : 0;
}

/* They stay in use, so that their owners close no other file. Python opens some again. */
static int blank_descriptors(const int *kept) {
    int null = KERNEL(openat, AT_FDCWD, "/dev/null", O_RDWR | O_CLOEXEC);
    Blanking blanking = {kept, null, KERNEL(dup, null)}; /* The listing will get this number. */
    RAW(close, blanking.listing);
    int result = blanking.listing < 0 ? -1 : each_entry("/proc/self/fd", blank_descriptor, &blanking);
    RAW(close, null);
    return result;
}

typedef struct {
    unsigned long start, size, offset;
    int protection;
    char *path; /* If the file is still there. */
} SharedMapping;

typedef struct {
    SharedMapping found[MOST_MAPPINGS];
    unsigned count;
} SharedMappings;

static void list_if_shared(const char *row, void *context) {
    SharedMappings *all = context;
    const char *rights = strchr(row, ' ') + 1, *path = strchr(row, '/');
    unsigned long start, end, offset, inode;
    if (rights[3] != 's' || sscanf(row, "%lx-%lx %*s %lx %*s %lu", &start, &end, &offset, &inode) < 4 ||
        all->count++ >= MOST_MAPPINGS)
        return;
    struct stat status;
    bool has_file = path && status_of(path, &status) && S_ISREG(status.st_mode) && status.st_ino == inode;
    int protection = (rights[0] == 'r' ? PROT_READ : 0) | (rights[1] == 'w' ? PROT_WRITE : 0) |
                     (rights[2] == 'x' ? PROT_EXEC : 0);
    all->found[all->count - 1] =
        (SharedMapping){start, end - start, offset, protection, has_file ? strdup(path) : NULL};
}

/* A large file is mapped anew, privately. It then shows what others write to it later. */
static int detach_mapping(const SharedMapping *old) {
    enum { HOW = MAP_PRIVATE | MAP_NORESERVE };
    if (old->path && (old->size > COPIED_BYTES || !(old->protection & PROT_WRITE))) {
        int file = KERNEL(openat, AT_FDCWD, old->path, O_RDONLY | O_CLOEXEC);
        long result = KERNEL(mmap, old->start, old->size, old->protection, HOW | MAP_FIXED, file, old->offset);
        RAW(close, file);
        return result == -1 ? -1 : 0;
    }
    if (old->size > MOST_COPIED_BYTES)
        return fail(ENOMEM);
    long copy = KERNEL(mmap, 0, old->size, PROT_READ | PROT_WRITE, HOW | MAP_ANONYMOUS, -1, 0);
    if (copy == -1)
        return -1;
    /* It may reach past its file's end, where a plain read would raise a signal. */
    struct iovec to = {(void *)copy, old->size}, from = {(void *)old->start, old->size};
    if (RAW(process_vm_readv, RAW(getpid, 0), &to, 1, &from, 1, 0) < 0 && old->protection & PROT_READ)
        memcpy(to.iov_base, from.iov_base, old->size);
    KERNEL(mprotect, copy, old->size, old->protection);
    return KERNEL(mremap, copy, old->size, old->size, MREMAP_MAYMOVE | MREMAP_FIXED, old->start) == -1 ? -1 : 0;
}

static int detach_mappings(void) {
    SharedMappings all;
    all.count = 0;
    each_mapping(0, list_if_shared, &all);
    if (all.count > MOST_MAPPINGS)
        return fail(ENOMEM);
    for (const SharedMapping *each = all.found; each < all.found + all.count; each++) {
        if (detach_mapping(each) < 0)
            return -1;
        free(each->path);
    }
    return 0;
}

/* If memory runs out, scouts must be the first to go. Their limits stay, since calls carry those. */
static void yield_to_script(void) {
    int file = RAW(openat, AT_FDCWD, "/proc/self/oom_score_adj", O_WRONLY | O_CLOEXEC);
    RAW(write, file, "1000", 4);
    RAW(close, file);
}

static int enter(const Plan *plan, bool is_first) {
    scout = 0;
    close_logs();
    leave_table();
    RAW(close, table_file);
    long grouped = is_first ? KERNEL(setsid, 0) : KERNEL(setpgid, 0, 0, 0, 0, 0, JAIL_PASS);
    if (grouped < 0 || blank_descriptors(plan->kept) < 0 || detach_mappings() < 0)
        return -1;
    if (is_first) {
        yield_to_script();
        if ((errno = join_process(plan->library)) || confine(plan->folder, plan->landlock_version) < 0)
            return -1;
    }
    if ((table_file = inherit_files(plan->root)) < 0)
        return -1;
    scout = RAW(getpid, 0);
    listen_in_scout();
    return 0;
}

static _Noreturn void give_up_scout(const Plan *plan) {
    int error = errno;
    RAW(write, plan->report, &error, sizeof error);
    _exit(1);
}

/* As `os.fork`, with the interpreter's lock. The script's scout is its grandchild, since the script
 * may wait for all of its children. The id that it gets is of no use. */
pid_t tessel_jail_fork(const Plan *plan) {
    bool is_first = !is_jailed();
    if (is_first && is_viewing())
        return fail(ENOTSUP); /* A task has started this script. */
    if (hand_down_files(plan->root) < 0)
        return -1;
    script = getpid();
    PyOS_BeforeFork();
    pid_t child = fork();
    if (child) {
        int error = errno;
        if (!is_first && child > 0) /* Or it would pass for one of this scout's programs at first. */
            RAW(setpgid, child, child, 0, 0, 0, JAIL_PASS);
        PyOS_AfterFork_Parent();
        while (is_first && child > 0 && RAW(wait4, child, NULL, 0, NULL) == -EINTR) {}
        errno = error;
        return child;
    }
    if (is_first && (child = fork()) > 0)
        _exit(0);
    if (child < 0 || enter(plan, is_first) < 0)
        give_up_scout(plan);
    PyOS_AfterFork_Child();
    return 0;
}

/* A worker has its table mapped for Python too. That is large, and a copy would fill it. */
static void blank_if_table(const char *row, void *context) {
    unsigned long start, end;
    if (strstr(row, "/memfd:tessel-view-") && sscanf(row, "%lx-%lx", &start, &end) == 2)
        RAW(mmap, start, end - start, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
}

/* A task's scout, which keeps one descriptor and can only compute; see `tessel.worker.nested`. Its end
 * sends no signal, so the task's own waits for children do not find it. */
pid_t tessel_fork_to_compute(int kept) {
    PyOS_BeforeFork();
    pid_t child = KERNEL(clone, 0);
    if (child) {
        PyOS_AfterFork_Parent();
        return child;
    }
    leave_table();
    each_mapping(0, blank_if_table, NULL);
    yield_to_script();
    if (blank_descriptors((int[]){kept, -1}) < 0 || detach_mappings() < 0 ||
        KERNEL(prctl, PR_SET_DUMPABLE, 0) < 0 || confine_to_computing() < 0)
        RAW(exit_group, 1);
    PyOS_AfterFork_Child();
    return 0;
}

void tessel_end_fork(pid_t child) {
    RAW(kill, child, SIGKILL);
    while (RAW(wait4, child, NULL, __WALL, NULL) == -EINTR) {}
}
