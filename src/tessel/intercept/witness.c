/* What has to happen after the script's process has exited, and before its parent hears of that.
 *
 * A *witness* traces the process in its last instant. The kernel tells a tracer of an exit first,
 * and tells the parent only when the tracer has gone.
 *
 * For a finished job, the witness removes the note which says that the process has yet to exit. If
 * the process did so itself, a kill in the next instant would look like a stopped job to the user,
 * and like none to the next run.
 *
 * For a stopped job, it waits until the watcher has sealed the run. Otherwise the user's next
 * command, such as `cp -a` or `rm -r`, would meet files that come and go.
 */
#include "view.h"

#include "observer.h"

#include <sched.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <time.h>

typedef struct {
    _Alignas(16) char stack[1 << 16];
    void (*act)(char *path);
    char *path;
    bool ends_at_exec;
    pid_t script;
    int line[2];
} Witness;

/* How long a watcher may take to begin, and to end. It begins once the script's programs have gone. */
enum { POLL_MS = 2, BEGIN_MS = 2000, END_MS = 20000 };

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

static void remove_note_durably(char *path) { remove_note(path, true); }

/* With no locks on this file system, nothing counts as held. */
static bool is_held(int folder, const char *name, int how) {
    int file = RAW(openat, folder, name, O_RDWR);
    bool is_refused = RAW(flock, file, how | LOCK_NB) == -EWOULDBLOCK;
    RAW(close, file);
    return is_refused;
}

/* The watcher holds `watch` for all its life, and has `alive` to itself while it seals. */
static void outwait_watcher(char *run) {
    unmap_logs(); /* This process has the script's memory, and so would keep the run alive. */
    int folder = RAW(openat, AT_FDCWD, run, O_PATH | O_DIRECTORY);
    for (int ms = 0; ms < END_MS && is_held(folder, "watch", LOCK_EX); ms += POLL_MS) {
        if (ms >= BEGIN_MS && !is_held(folder, "alive", LOCK_SH))
            return;
        RAW(nanosleep, &(struct timespec){.tv_nsec = POLL_MS * 1000000}, NULL);
    }
}

static int witness(void *argument) {
    Witness *self = argument;
    siginfo_t news = {0};
    bool is_tracing;
    RAW(rt_sigprocmask, SIG_SETMASK, &(uint64_t){-1}, NULL, sizeof(uint64_t));
    RAW(close, self->line[0]);
    is_tracing = RAW(read, self->line[1], &is_tracing, 1) > 0 &&
                 !RAW(ptrace, PTRACE_SEIZE, self->script, 0, self->ends_at_exec * PTRACE_O_TRACEEXEC);
    RAW(write, self->line[1], &is_tracing, 1);
#ifdef SYS_close_range
    RAW(close_range, 0, ~0U, 0); /* The script's helpers end when its pipes are closed. */
#endif
    while (is_tracing && !RAW(waitid, P_PID, self->script, &news, WEXITED | WNOWAIT | __WALL) &&
           news.si_code == CLD_TRAPPED && news.si_status >> 8 != PTRACE_EVENT_EXEC)
        RAW(ptrace, PTRACE_CONT, self->script, 0, news.si_status >> 8 ? 0 : news.si_status);
    if (news.si_code == CLD_EXITED)
        self->act(self->path);
    return 0;
}

/* Returns false where none may trace this process. */
static bool start_witness(Witness *new) {
    bool has_witness = false;
    new->script = RAW(getpid);
    /* A container's first process takes all others with it. */
    if (new->script > 1 && !RAW(socketpair, AF_UNIX, SOCK_STREAM, 0, new->line)) {
        RAW(prctl, PR_SET_PTRACER, clone(witness, new->stack + sizeof new->stack, CLONE_VM, new) & INT_MAX);
        RAW(close, new->line[1]);
        RAW(sendto, new->line[0], "", 1, MSG_NOSIGNAL);
        while (RAW(read, new->line[0], &has_witness, 1) == -EINTR) {}
    }
    return has_witness;
}

/* These two are for `tessel.undo.tidying`, as a process's last act. */
void tessel_log_remove_after_exit(char *note) {
    static Witness remover;
    remover.act = remove_note_durably, remover.path = note;
    if (!start_witness(&remover)) {
        fflush_unlocked(stdout); /* Its reader may take any time. */
        remove_note(note, false); /* A sync would leave more time for a kill. */
    }
}

void tessel_log_seal_before_return(char *run) {
    static Witness waiter;
    if (waiter.path || shared->script != RAW(getpid) || strcmp(run, run_folder()))
        return;
    waiter.act = outwait_watcher, waiter.path = run, waiter.ends_at_exec = true;
    start_witness(&waiter);
}
