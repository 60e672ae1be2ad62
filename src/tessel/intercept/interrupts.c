/* SIGINT from outside kills a worker, as SIGTERM does. Only a task's own is a KeyboardInterrupt. */
#include "view.h"

#include <signal.h>

static void (*pythons)(int);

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

/* Stands in front of the present handler, unless it does so already. */
void tessel_screen_interrupts(void) {
    struct sigaction action;
    sigaction(SIGINT, NULL, &action);
    if (action.sa_flags & SA_SIGINFO || action.sa_handler == SIG_DFL ||
        action.sa_handler == SIG_IGN || action.sa_sigaction == on_interrupt)
        return;
    pythons = action.sa_handler;
    action.sa_sigaction = on_interrupt;
    action.sa_flags |= SA_SIGINFO;
    sigaction(SIGINT, &action, NULL);
}
