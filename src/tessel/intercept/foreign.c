/* Starting a program that does not call this library: a static one, or one written in Go.
 *
 * A tracer, which is no relative of the program's, redirects its system calls; see `tracer.c`.
 * Where that cannot be, see `untraced.c`.
 */
#include "view.h"

#include "faults.h"
#include "observer.h"

#include <elf.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#define TRACER "tessel-tracer"

/* These change what paths mean, or need privileges that a traced program cannot gain. */
static const char *const containers[] = {"apptainer", "singularity", "docker", "podman",
                                         "shifter",   "runc",        NULL};

static bool can_be_traced(const char *path) {
    for (const char *const *name = containers; *name; name++)
        if (!strcmp(basename(path), *name))
            return false;
    unsigned char identity[EI_NIDENT] = {0};
    struct stat status = {0};
    int file = KERNEL(openat, AT_FDCWD, path, O_RDONLY);
    KERNEL(read, file, identity, sizeof identity);
    KERNEL(fstat, file, &status);
    KERNEL(close, file);
    return identity[EI_CLASS] == ELFCLASS64 && !(status.st_mode & (S_ISUID | S_ISGID));
}

int close_other(const struct dirent64 *entry, void *kept) {
    char path[PATH_MAX];
    int descriptor = atoi(entry->d_name);
    bool is_listing = descriptor_path(descriptor, path) == 0 && !strcmp(basename(path), "fd");
    if (!is_dots(entry->d_name) && descriptor != *(int *)kept && !is_listing)
        close(descriptor);
    return 0;
}

static void become_tracer(pid_t program, int line) {
    sigset_t all;
    sigfillset(&all);
    sigprocmask(SIG_BLOCK, &all, NULL);
    signal(SIGCHLD, SIG_DFL);
    prctl(PR_SET_NAME, TRACER);
    each_entry("/proc/self/fd", close_other, &line); /* Or the program's pipes would not end. */
    pid_t own = getpid();
    bool is_tracing =
        write(line, &own, sizeof own) > 0 && read(line, &own, 1) > 0 && seize(program);
    if (write(line, &is_tracing, sizeof is_tracing) > 0 && is_tracing)
        trace();
    _exit(0);
}

static bool start_tracer(void) {
    int line[2];
    pid_t program = getpid(), tracer;
    bool has_tracer = false;
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, line) < 0)
        return false;
    pid_t parent = fork();
    if (parent == 0) {
        if (fork() == 0)
            become_tracer(program, line[1]);
        _exit(0);
    }
    close(line[1]);
    if (parent > 0)
        waitpid(parent, NULL, 0);
    if (read(line[0], &tracer, sizeof tracer) > 0) {
        prctl(PR_SET_PTRACER, tracer);
        if (write(line[0], "", 1) <= 0 || read(line[0], &has_tracer, sizeof has_tracer) <= 0)
            return false;
    }
    return has_tracer && stop_at_path_calls();
}

/* A traced program's children have its tracer, and can get no other. */
bool is_traced(void) {
    char text[4096] = "", path[64];
    read_start("/proc/self/status", text, sizeof text - 1);
    const char *line = strstr(text, "\nTracerPid:");
    snprintf(path, sizeof path, "/proc/%d/comm", line ? atoi(line + 11) : 0);
    return read_start(path, text, sizeof TRACER) > 0 && !strncmp(text, TRACER "\n", sizeof TRACER);
}

void run_foreign(const char *path, char **arguments) {
    if (strncmp(basename(path), "ldconfig", 8))
        note_effect();
    if (is_viewing()) {
        add_state(MAY_SIGNAL);
        note_fault(UNSEEN_WRITES);
    }
    if (is_observed()) {
        note_program(path);
        note_look(AT_FDCWD, path, READS);
        expect_inherited_writes();
    }
    if (!can_be_traced(path) || !start_tracer()) {
        if (is_observed())
            note_unseen(path, "it cannot be traced");
        if (!prepare_untraced(path, arguments))
            _exit(126);
    }
    log_pauses++; /* From here on it is the tracer's to note. */
    KERNEL(execve, path, arguments, environ);
    fprintf(stderr, "%s: %s\n", *arguments, strerror(errno));
    _exit(126);
}
