/* How a task's programs end, whoever then swallows their errors.
 *
 * One that ends while the node's disk is full may have met that in a way that no hook sees. One that
 * is killed, though the task has sent it no signal, may have been killed from outside.
 */
#include "view.h"

#include "faults.h"
#include "observer.h"

#include <signal.h>
#include <stdarg.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/wait.h>

/* `tessel.protocol.template` has the same list. */
bool is_outside_signal(int number) {
    return number == SIGKILL || number == SIGTERM || number == SIGINT || number == SIGHUP ||
           number == SIGQUIT || number == SIGUSR1 || number == SIGUSR2;
}

static uint64_t cpu_limit(void) {
    struct rlimit limit;
    return least_cpu_limit(getrlimit(RLIMIT_CPU, &limit) ? 0 : limit.rlim_max);
}

/* The kernel holds a limit against sampled times, so half of it counts. `usage` may be NULL. */
static bool may_have_met_limit(const struct rusage *usage) {
    struct rusage all;
    if (!usage && !getrusage(RUSAGE_CHILDREN, &all))
        usage = &all;
    struct timeval used;
    timeradd(&usage->ru_utime, &usage->ru_stime, &used);
    return 2 * (used.tv_sec + used.tv_usec / 1e6) >= cpu_limit();
}

/* A limit on CPU time sends only SIGKILL, and a terminal three others. */
static void note_lost(int signal, const struct rusage *usage) {
    bool is_by_process = signal == SIGTERM || signal == SIGUSR1 || signal == SIGUSR2 ||
                         (signal == SIGKILL && is_viewing() && !may_have_met_limit(usage));
    add_state(LOST_PROGRAM | (is_by_process ? LOST_TO_PROCESS : 0));
    unsigned unseen = SENT_SIGNAL | MAY_SIGNAL | HAS_UNTRACED;
    if (is_viewing() && !has_state(unseen | (is_by_process ? 0 : KERNEL_MAY_SIGNAL)))
        end_attempt(); /* It is void, and may wait for word from that program for ever. */
}

/* `child` is 0 if it is not known. */
static void note_end(pid_t child, int signal, const struct rusage *usage) {
    int error = errno;
    check_disk();
    after_programs_end();
    if (is_viewing() && !was_sent(child, signal) && is_outside_signal(signal))
        note_lost(signal, usage);
    errno = error;
}

void tessel_view_note_unwaited(pid_t child, int signal) {
    if (is_outside_signal(signal) && !was_sent(child, signal))
        note_lost(signal, NULL);
}

static int note_usage(pid_t child, int status, const struct rusage *usage) {
    if (status != -1 && (WIFEXITED(status) || WIFSIGNALED(status)))
        note_end(child, WIFSIGNALED(status) ? WTERMSIG(status) : 0, usage);
    return status;
}

int note_status(pid_t child, int status) { return note_usage(child, status, NULL); }

pid_t wait4(pid_t child, int *status, int options, struct rusage *usage) {
    int own;
    struct rusage used;
    pid_t ended = NEXT(wait4)(child, status ?: &own, options, usage ?: &used);
    if (ended > 0)
        note_usage(ended, status ? *status : own, usage ?: &used);
    return ended;
}

pid_t wait3(int *status, int options, struct rusage *usage) {
    return wait4(-1, status, options, usage);
}

pid_t wait(int *status) { return wait4(-1, status, 0, NULL); }

pid_t waitpid(pid_t child, int *status, int options) { return wait4(child, status, options, NULL); }

int waitid(idtype_t kind, id_t child, siginfo_t *news, int options) {
    int result = NEXT(waitid)(kind, child, news, options);
    if (result == 0 && news && news->si_pid && news->si_code <= CLD_DUMPED)
        note_end(news->si_pid, news->si_code == CLD_EXITED ? 0 : news->si_status, NULL);
    return result;
}

int pclose(FILE *stream) { return note_status(0, NEXT(pclose)(stream)); }

static void note_target(pid_t process, int signal) {
    char path[32], text[128] = "";
    snprintf(path, sizeof path, "/proc/%d/stat", process);
    read_start(path, text, sizeof text - 1);
    const char *name_end = strrchr(text, ')'); /* The state and the parent follow. */
    note_sent(process, name_end ? atoi(name_end + 4) : 0, signal);
}

typedef struct {
    pid_t group;
    int signal;
} Sending;

/* A dead child's group is not known, so the members are noted before they get the signal. */
static int note_if_member(const struct dirent64 *entry, void *context) {
    Sending *sending = context;
    pid_t process = atoi(entry->d_name);
    if (process && KERNEL(getpgid, process) == sending->group)
        note_target(process, sending->signal);
    return 0;
}

int kill(pid_t process, int signal) {
    int error = errno;
    check_signal(process, signal);
    if (is_outside_signal(signal) && is_viewing()) {
        if (process > 0)
            note_target(process, signal);
        else
            each_entry("/proc", note_if_member, &(Sending){process ? -process : getpgrp(), signal});
    }
    errno = error;
    return KERNEL(kill, process, signal);
}

int sigqueue(pid_t process, int signal, const union sigval value) {
    check_signal(process, signal);
    if (is_outside_signal(signal) && is_viewing())
        note_target(process, signal);
    return NEXT(sigqueue)(process, signal, value);
}

/* The signal at a parent's end passes no hook. */
int prctl(int option, ...) {
    unsigned long with[4];
    va_list rest;
    va_start(rest, option);
    for (int at = 0; at < 4; at++)
        with[at] = va_arg(rest, unsigned long);
    va_end(rest);
    if (option == PR_SET_PDEATHSIG && with[0] && is_viewing())
        add_state(MAY_SIGNAL);
    return KERNEL(prctl, option, with[0], with[1], with[2], with[3]);
}

int killpg(pid_t group, int signal) { return group < 0 ? fail(EINVAL) : kill(-group, signal); }

/* It may first be called in a signal handler, where nothing can be looked up. */
__attribute__((constructor)) static void prepare_to_wait(void) {
    int error = errno;
    wait4(INT_MAX, NULL, WNOHANG, NULL);
    errno = error;
}

/* A terminal and a limit on CPU time send signals that pass no hook, as a static program does. */
__attribute__((constructor)) static void note_unseen_senders(void) {
    int error = errno;
    if (is_viewing() && (cpu_limit() != RLIM_INFINITY || isatty(0) || isatty(1)))
        add_state(KERNEL_MAY_SIGNAL);
    errno = error;
}

/* For the worker, from which `readlink` hides the private tree. */
int tessel_view_is_private(const char *link) {
    char path[PATH_MAX] = "";
    KERNEL(readlinkat, AT_FDCWD, link, path, sizeof path - 1);
    return without_root(path) != path;
}
