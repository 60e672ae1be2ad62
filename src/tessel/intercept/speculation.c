/* What a speculative call must not do, since the script may never make it. It ends with its worker
 * first, and runs again if it is called. `effects.c` has the outside effects, and this has the rest.
 * See `tessel.worker.speculating`.
 */
#include "view.h"

#include <mqueue.h>
#include <semaphore.h>
#include <sys/msg.h>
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
