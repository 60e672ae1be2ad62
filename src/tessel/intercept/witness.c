/* Removing the note which says that a finished job's process has yet to exit.
 *
 * If that process removed it, a kill in the next instant would look like a stopped job to the user,
 * and like none to the next run. So a *witness* traces it, and removes the note once it has exited
 * by itself. The kernel tells a tracer before the parent, which so never finds the note after that.
 */
#include "view.h"

#include "observer.h"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

static struct {
    char *note;
    pid_t script;
    int line[2];
} given;

static void sync_folder(const char *path) {
    int folder = RAW(openat, AT_FDCWD, path, O_RDONLY | O_DIRECTORY);
    if (folder >= 0) {
        RAW(fsync, folder);
        RAW(close, folder);
    }
}

/* With the job's store and the folder of stores, if that leaves them empty. */
static void remove_note(char *path, bool durably) {
    RAW(unlinkat, AT_FDCWD, path, 0);
    for (int level = 0; level < 2; level++) {
        *strrchr(path, '/') = 0;
        if (durably && level == 0)
            sync_folder(path);
        RAW(unlinkat, AT_FDCWD, path, AT_REMOVEDIR);
    }
}

static int witness(void *unused) {
    siginfo_t news = {0};
    bool is_tracing;
    RAW(rt_sigprocmask, SIG_SETMASK, &(uint64_t){-1}, NULL, sizeof(uint64_t));
    RAW(close, given.line[0]);
    is_tracing = RAW(read, given.line[1], &is_tracing, 1) > 0 && !RAW(ptrace, PTRACE_SEIZE, given.script);
    RAW(write, given.line[1], &is_tracing, 1);
    while (is_tracing && !RAW(waitid, P_PID, given.script, &news, WEXITED | WNOWAIT | __WALL) &&
           news.si_code == CLD_TRAPPED)
        RAW(ptrace, PTRACE_CONT, given.script, 0, news.si_status >> 8 ? 0 : news.si_status);
    if (news.si_code == CLD_EXITED)
        remove_note(given.note, true);
    return 0;
}

/* For `tessel.undo.tidying`, as a process's last act. Where none may trace it, it removes the note. */
void tessel_log_remove_after_exit(char *note) {
    static _Alignas(16) char stack[1 << 16];
    bool has_witness = false;
    given.note = note, given.script = RAW(getpid);
    /* A container's first process takes all others with it. */
    if (given.script > 1 && !RAW(socketpair, AF_UNIX, SOCK_STREAM, 0, given.line)) {
        RAW(prctl, PR_SET_PTRACER, clone(witness, stack + sizeof stack, CLONE_VM, NULL) & INT_MAX);
        RAW(close, given.line[1]);
        RAW(sendto, given.line[0], "", 1, MSG_NOSIGNAL);
        while (RAW(read, given.line[0], &has_witness, 1) == -EINTR) {}
    }
    if (!has_witness) {
        fflush_unlocked(stdout); /* Its reader may take any time. */
        remove_note(note, false); /* A sync would leave more time for a kill. */
    }
}
