/* What a speculative call must not do, since the script may never make it. It ends with its worker
 * first, and runs again if it is called. `effects.c` has the outside effects, and this has the rest.
 * See `tessel.worker.speculating`.
 */
#include "view.h"

#include "observer.h"

#include <mqueue.h>
#include <sched.h>
#include <semaphore.h>
#include <sys/msg.h>
#include <sys/resource.h>
#include <sys/sem.h>
#include <sys/shm.h>

/* Before a change of something that is used in place, and is not the node's own. */
void check_speculative_change(const Place *place) {
    static const char *const own[] = {"/dev/null",  "/dev/zero",   "/dev/std",           "/dev/fd/",
                                      "/proc/self/", "/proc/thread-self/", NULL};
    for (const char *const *start = own; *start; start++)
        if (!strncmp(place->name, *start, strlen(*start)))
            return;
    if (!strstr(place->name, "/__pycache__")) /* Python checks what it finds there. */
        end_if_speculative();
}

/* The disk's folders, pipes and devices have no private copies. */
void check_speculative_attributes(const Place *place) {
    if (place->side != PRIVATE && place->status.st_mode && !(place->flags & NODES_OWN))
        end_if_speculative();
}

/* Before a read of an extended attribute. A file that a scout has given has none of the user's. */
void check_speculative_label(const Place *place, const char *name) {
    if (is_speculative() && place->side == PRIVATE && name && !strncmp(name, "user.", 5))
        end_if_speculative();
}

/* Before a lock, or a change of attributes, through a descriptor. */
void check_speculative_descriptor(int descriptor) {
    char path[PATH_MAX];
    Place place;
    if (!is_speculative() || descriptor_path(descriptor, path) < 0 || without_root(path) != path ||
        resolve(&place, AT_FDCWD, path, NO_FOLLOW) < 0)
        return;
    check_speculative_attributes(&place);
    check_exempt_change(&place);
}

static bool is_thread_of(pid_t thread, pid_t process) { return !RAW(tgkill, process, thread, 0); }

/* Before a look at a process, or a change of it. Another's may have ended by the time of the call. */
void check_speculative_process(pid_t process) {
    if (process > 0 && is_speculative() && !is_thread_of(process, speculator()) &&
        !descends_from(process, speculator()))
        end_if_speculative();
}

#define OF_PROCESS(name, parameters, ...)                                                          \
    int name parameters {                                                                          \
        check_speculative_process(process);                                                        \
        return KERNEL(name, process, __VA_ARGS__);                                                 \
    }

OF_PROCESS(sched_setaffinity, (pid_t process, size_t size, const cpu_set_t *cores), size, cores)
OF_PROCESS(sched_setscheduler, (pid_t process, int policy, const struct sched_param *how), policy, how)
OF_PROCESS(sched_setparam, (pid_t process, const struct sched_param *how), how)

int setpriority(__priority_which_t kind, id_t whose, int priority) {
    if (kind == PRIO_PROCESS)
        check_speculative_process(whose);
    else
        end_if_speculative();
    return KERNEL(setpriority, kind, whose, priority);
}

/* The kernel writes a core dump past the view. So during a speculative call the true limit on their
 * size is 0, and the table has the one that its processes are shown. */
void withhold_core_dumps(bool is_on) {
    struct rlimit limit;
    RAW(prlimit64, 0, RLIMIT_CORE, NULL, &limit);
    if (is_on)
        *withheld_core_limit() = limit.rlim_cur;
    limit.rlim_cur = is_on ? 0 : *withheld_core_limit();
    if (*withheld_core_limit())
        RAW(prlimit64, 0, RLIMIT_CORE, &limit, NULL);
}

int prlimit(pid_t process, enum __rlimit_resource kind, const struct rlimit *new, struct rlimit *old) {
    check_speculative_process(process);
    bool is_withheld = kind == RLIMIT_CORE && withheld_core_limit() && !(new && new->rlim_cur > new->rlim_max);
    struct rlimit wanted = new && is_withheld ? *new : (struct rlimit){0}, none = {0, wanted.rlim_max};
    long error = RAW(prlimit64, process, kind, new && is_withheld ? &none : new, old);
    if (error || !is_withheld)
        return error ? fail(-error) : 0;
    if (old)
        old->rlim_cur = *withheld_core_limit() < old->rlim_max ? *withheld_core_limit() : old->rlim_max;
    if (new && (process ?: RAW(getpid)) == speculator())
        *withheld_core_limit() = wanted.rlim_cur;
    return 0;
}

int getrlimit(__rlimit_resource_t kind, struct rlimit *limit) { return prlimit(0, kind, NULL, limit); }
int setrlimit(__rlimit_resource_t kind, const struct rlimit *limit) { return prlimit(0, kind, limit, NULL); }
ALIAS(prlimit64, prlimit);
ALIAS(getrlimit64, getrlimit);
ALIAS(setrlimit64, setrlimit);

/* Each of these gives a way to other processes, which the worker may keep for later calls. */
#define REACHING(type, name, parameters, ...)                                                      \
    type name parameters {                                                                         \
        reach_out();                                                                               \
        return NEXT(name)(__VA_ARGS__);                                                            \
    }

REACHING(int, shmget, (key_t key, size_t size, int flags), key, size, flags)
REACHING(void *, shmat, (int id, const void *address, int flags), id, address, flags)
REACHING(int, semget, (key_t key, int count, int flags), key, count, flags)
REACHING(int, semop, (int id, struct sembuf *steps, size_t count), id, steps, count)
REACHING(int, semtimedop, (int id, struct sembuf *steps, size_t count, const struct timespec *limit),
         id, steps, count, limit)
REACHING(int, msgget, (key_t key, int flags), key, flags)
REACHING(int, msgsnd, (int id, const void *message, size_t size, int flags), id, message, size, flags)
REACHING(ssize_t, msgrcv, (int id, void *message, size_t size, long kind, int flags), id, message,
         size, kind, flags)
REACHING(int, shmctl, (int id, int command, struct shmid_ds *status), id, command, status)
REACHING(int, msgctl, (int id, int command, struct msqid_ds *status), id, command, status)
REACHING(int, sem_unlink, (const char *name), name)
REACHING(int, mq_unlink, (const char *name), name)

/* These take up to two more arguments, each of which fits in a register. */
#define REACHING_WITH_MORE(type, name, parameters, last, ...)                                      \
    type name parameters {                                                                         \
        va_list rest;                                                                              \
        va_start(rest, last);                                                                      \
        long first = va_arg(rest, long), second = va_arg(rest, long);                              \
        va_end(rest);                                                                              \
        reach_out();                                                                               \
        return NEXT(name)(__VA_ARGS__, last, first, second);                                       \
    }

REACHING_WITH_MORE(int, semctl, (int id, int number, int command, ...), command, id, number)
REACHING_WITH_MORE(sem_t *, sem_open, (const char *name, int flags, ...), flags, name)
REACHING_WITH_MORE(mqd_t, mq_open, (const char *name, int flags, ...), flags, name)
