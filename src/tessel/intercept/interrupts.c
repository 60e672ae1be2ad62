/* Signals from outside, which must never pass for a task's own doing.
 *
 * SIGINT kills a worker, as SIGTERM does. Only a task's own is a KeyboardInterrupt. If a task or its
 * program handles such a signal, it may stop early and seem to succeed, so the attempt is void.
 */
#include "view.h"

#include "faults.h"

#include <signal.h>
#include <sys/signalfd.h>

static bool has_signalfd;
static void (*pythons)(int);
static struct sigaction screened[NSIG]; /* What `on_signal` stands in front of. */

static void on_interrupt(int number, siginfo_t *info, void *context) {
    int error = errno;
    if (info->si_pid && getpgid(info->si_pid) == getpgrp()) {
        pythons(number);
    } else {
        signal(number, SIG_DFL);
        raise(number);
    }
    errno = error;
}

/* The kernel sends these only for a terminal, which the task must then have made. */
static bool is_tasks_own(pid_t taker, int number, int code, pid_t sender) {
    return (code != SI_USER && code != SI_QUEUE) || was_sent(taker, number) ||
           (sender && (sender == getppid() || getpgid(sender) == getpgid(taker)));
}

/* SIGBUS is how a full disk refuses a write to a mapping. */
bool may_be_fault(int number) { return is_outside_signal(number) || number == SIGBUS; }

void note_taken(pid_t taker, int number, int code, pid_t sender) {
    int error = errno;
    if (is_outside_signal(number) && !is_tasks_own(taker, number, code, sender))
        add_state(LOST_PROGRAM | LOST_TO_PROCESS);
    if (number == SIGBUS)
        check_disk();
    errno = error;
}

static void on_signal(int number, siginfo_t *info, void *context) {
    note_taken(getpid(), number, info->si_code, info->si_pid);
    if (screened[number].sa_flags & SA_SIGINFO)
        screened[number].sa_sigaction(number, info, context);
    else
        screened[number].sa_handler(number);
}

static void screen(int number) {
    struct sigaction action;
    if (!may_be_fault(number) || NEXT(sigaction)(number, NULL, &action) ||
        action.sa_handler == SIG_DFL || action.sa_handler == SIG_IGN ||
        action.sa_sigaction == on_signal || !is_viewing())
        return;
    screened[number] = action;
    action.sa_sigaction = on_signal;
    action.sa_flags |= SA_SIGINFO;
    NEXT(sigaction)(number, &action, NULL);
}

int sigaction(int number, const struct sigaction *action, struct sigaction *old) {
    if (NEXT(sigaction)(number, action, old))
        return -1;
    if (old && old->sa_sigaction == on_signal)
        *old = screened[number];
    if (action)
        screen(number);
    return 0;
}

static sighandler_t after_change(int number, sighandler_t old) {
    if ((void *)old == (void *)on_signal)
        old = screened[number].sa_handler;
    if (old != SIG_ERR)
        screen(number);
    return old;
}

sighandler_t signal(int number, sighandler_t handler) {
    return after_change(number, NEXT(signal)(number, handler));
}

/* This is `signal` in a program that was compiled as strict C. */
sighandler_t sysv_signal(int number, sighandler_t handler) {
    return after_change(number, NEXT(sysv_signal)(number, handler));
}
ALIAS(__sysv_signal, sysv_signal);

int sigtimedwait(const sigset_t *set, siginfo_t *info, const struct timespec *timeout) {
    siginfo_t own;
    int number = NEXT(sigtimedwait)(set, info = info ?: &own, timeout);
    if (number > 0 && is_viewing())
        note_taken(getpid(), number, info->si_code, info->si_pid);
    return number;
}

int signalfd(int descriptor, const sigset_t *set, int flags) {
    has_signalfd = true;
    return NEXT(signalfd)(descriptor, set, flags);
}

void check_read_signals(int descriptor, const void *data, ssize_t size) {
    const struct signalfd_siginfo *info = data;
    if (!has_signalfd || size <= 0 || size % sizeof *info || !is_viewing())
        return;
    char link[32], kind[32] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    KERNEL(readlinkat, AT_FDCWD, link, kind, sizeof kind - 1);
    if (!strcmp(kind, "anon_inode:[signalfd]"))
        for (; size; size -= sizeof *info, info++)
            note_taken(getpid(), info->ssi_signo, info->ssi_code, info->ssi_pid);
}

int sigwaitinfo(const sigset_t *set, siginfo_t *info) { return sigtimedwait(set, info, NULL); }

int sigwait(const sigset_t *set, int *number) {
    int found;
    while ((found = sigtimedwait(set, NULL, NULL)) < 0)
        if (errno != EINTR)
            return errno;
    *number = found;
    return 0;
}

int raise(int number) {
    if (is_outside_signal(number) && is_viewing())
        note_sent(getpid(), getppid(), number);
    return NEXT(raise)(number);
}

/* They may first be called in a signal handler, where nothing can be looked up. */
__attribute__((constructor)) static void prepare_for_signals(void) {
    int error = errno;
    sigaction(0, NULL, NULL);
    signal(0, SIG_DFL);
    screen(SIGKILL);
    raise(0);
    errno = error;
}

/* Stands in front of the present handlers, unless it does so already. */
void tessel_screen_interrupts(void) {
    struct sigaction action;
    for (int number = 1; number < NSIG; number++)
        screen(number);
    sigaction(SIGINT, NULL, &action);
    if (action.sa_flags & SA_SIGINFO || action.sa_handler == SIG_DFL ||
        action.sa_handler == SIG_IGN)
        return;
    pythons = action.sa_handler;
    action.sa_sigaction = on_interrupt;
    action.sa_flags |= SA_SIGINFO;
    sigaction(SIGINT, &action, NULL);
}
