/* Programs that see the node's disk, and not the view: containers, and those that cannot be traced.
 *
 * One finds a task's file only if it is *handed* the private path: in an argument or a variable, as
 * its directory, or as an open file. Each other path at which the view differs from the disk is
 * noted for `tessel.worker.files.untraced`, which judges it after the task. The program does not
 * start if it is sure to be refused, or if it could update the user's own file.
 *
 * It might also open a handed file by its own name. So a *sentry* watches the disk's while it runs.
 */
#include "view.h"

#include <poll.h>
#include <signal.h>
#include <sys/inotify.h>
#include <sys/mount.h>

/* These have a daemon start the program, on any machine. */
static const char *const submitters[] = {"srun", "sbatch", "ssh", "rsh", "qsub", "qrsh", "pbsdsh",
                                         "bsub", "blaunch", "jsrun", "aprun", NULL};
/* With these, `ssh` only carries the bytes of a program that does have the view. */
static const char *const carried[] = {"sftp", "scp -", "rsync", "git-", NULL};

enum { MAX_WATCHES = 4096, SENTRY_MILLISECONDS = 20 };

typedef struct {
    const char *program, *top; /* It sees only what is at or below `top`. */
    char **handed;
    size_t count;
    bool is_in_private_folder, is_refused;
} Sight;

typedef struct {
    Sight *sight;
    const char *name;
    unsigned flags;
} Folder;

static Sight mounted; /* It has the private paths that this process has bound somewhere. */

static bool is_within(const char *name, const char *folder) {
    size_t length = strcmp(folder, "/") ? strlen(folder) : 0;
    return !strncmp(name, folder, length) && (!name[length] || name[length] == '/');
}

static void hand(Sight *sight, const char *name) {
    sight->handed = realloc(sight->handed, (sight->count + 1) * sizeof *sight->handed);
    sight->handed[sight->count++] = strdup(name);
}

static bool is_handed(const Sight *sight, const char *name) {
    for (size_t at = 0; at < sight->count; at++)
        if (is_within(name, sight->handed[at]))
            return true;
    return false;
}

static bool find_private(Place *place, const char *path) {
    if (resolve(place, AT_FDCWD, path, FOLLOW) < 0 || place->side != PRIVATE)
        return false;
    /* In a declared folder any word could name a new file. */
    unsigned flags = strchr(path, '/') ? place->flags : flags_of(place->name);
    if (!(flags & DECLARED) && !place->status.st_mode)
        return false;
    copy_up(place, 0);
    return true;
}

/* A path may follow `=`, and may be the first half of a container's `source:target`. */
static char *with_private_path(Sight *sight, char *text) {
    Place place;
    char *equals = strchr(text, '='), *path = equals ? equals + 1 : text, *changed;
    if (sight->is_in_private_folder && *path != '/' && !strstr(path, ".."))
        return text;
    char *end = find_private(&place, path) ? strchr(path, 0) : strstr(path, ":/");
    if (!end || (*end && !find_private(&place, strndupa(path, end - path))))
        return text;
    hand(sight, place.name);
    return asprintf(&changed, "%.*s%s%s", (int)(path - text), text, place.path, end) < 0 ? text
                                                                                        : changed;
}

static void hand_descriptor(Sight *sight, int descriptor) {
    char path[PATH_MAX];
    if (descriptor_path(descriptor, path) == 0 && without_root(path) != path)
        hand(sight, without_root(path));
}

static int hand_if_inherited(const struct dirent64 *entry, void *sight) {
    int descriptor = atoi(entry->d_name);
    if (!is_dots(entry->d_name) && KERNEL(fcntl, descriptor, F_GETFD) == 0)
        hand_descriptor(sight, descriptor);
    return 0;
}

static void tell(Sight *sight, const char *role, const char *name, const struct stat *disk) {
    char text[3 * PATH_MAX];
    snprintf(text, sizeof text, "%s\n%s\n%s", role, sight->program, name);
    add_flags(text, DIRECT, disk);
    add_state(HAS_UNTRACED | NOTED);
    sight->is_refused |= !strcmp(role, "refused");
}

static bool is_same_content(const char *one, const char *other) {
    char ones[4096], others[sizeof ones];
    int first = KERNEL(openat, AT_FDCWD, one, O_RDONLY | O_CLOEXEC);
    int second = KERNEL(openat, AT_FDCWD, other, O_RDONLY | O_CLOEXEC);
    long size;
    while ((size = KERNEL(read, first, ones, sizeof ones)) > 0 &&
           KERNEL(read, second, others, size) == size && !memcmp(ones, others, size)) {}
    KERNEL(close, first);
    KERNEL(close, second);
    return !size;
}

typedef struct {
    const char *original, *folder;
    off_t size;
} Search;

static int find_copy_in(const struct dirent64 *entry, void *context);

static bool has_copy(Search search, const char *name) {
    char path[strlen(search.folder) + strlen(name) + 2];
    struct stat status;
    sprintf(path, "%s/%s", search.folder, name);
    status_of(search.folder = path, &status);
    if (S_ISDIR(status.st_mode))
        return each_entry(path, find_copy_in, &search) > 0;
    return S_ISREG(status.st_mode) && status.st_size == search.size &&
           is_same_content(search.original, path);
}

static int find_copy_in(const struct dirent64 *entry, void *context) {
    return !is_dots(entry->d_name) && has_copy(*(Search *)context, entry->d_name);
}

/* A copy of an input is as good as the input. */
static bool is_copy_handed(const Sight *sight, const char *private, const struct stat *status) {
    for (size_t at = 0; S_ISREG(status->st_mode) && at < sight->count; at++)
        if (!(flags_of(sight->handed[at]) & ONLY_READ) &&
            has_copy((Search){private, view_root(), status->st_size}, sight->handed[at]))
            return true;
    return false;
}

static void compare(Sight *sight, const char *name, unsigned flags);

static int compare_member(const struct dirent64 *entry, void *context) {
    Folder *folder = context;
    char name[PATH_MAX + NAME_MAX + 2];
    sprintf(name, "%s/%s", folder->name, entry->d_name);
    if (!is_dots(entry->d_name) && !is_tessels(entry->d_name) && strlen(name) < PATH_MAX &&
        !(flags_of(name) & DECLARED))
        compare(folder->sight, name, folder->flags);
    return folder->sight->is_refused;
}

static void compare(Sight *sight, const char *name, unsigned flags) {
    char private[ROOT_MAX + PATH_MAX];
    struct stat own, disk;
    if (is_handed(sight, name) || !is_within(name, sight->top) || strstr(name, "/__pycache__"))
        return;
    strcpy(stpcpy(private, view_root()), name);
    status_of(private, &own);
    status_of(name, &disk);
    bool is_input = flags & DECLARED && flags & ONLY_READ, is_output = flags & DECLARED && !is_input;
    if (S_ISDIR(own.st_mode)) {
        Folder folder = {sight, name, flags};
        if (is_output && flags_of(name) & DECLARED)
            tell(sight, "output", name, NULL);
        each_entry(private, compare_member, &folder);
        if (flags & HIDING)
            each_entry(name, compare_member, &folder);
    } else if (is_input && is_copy_handed(sight, private, &own)) {
        return;
    } else if (is_input && own.st_mode && disk.st_mode && own.st_size == disk.st_size) {
        tell(sight, "input", name, &disk);
    } else if (is_output && !own.st_mode && flags_of(name) & DECLARED) {
        tell(sight, "output", name, NULL);
    } else if (own.st_mode || (disk.st_mode && flags & HIDING)) {
        tell(sight, "refused", name, NULL);
    }
}

static void compare_entry(const char *name, unsigned flags, void *context) {
    Sight *sight = context;
    bool is_declared_above = false;
    char above[PATH_MAX];
    if (*name != '/' || !(flags & (HIDING | WRITTEN)) || sight->is_refused)
        return;
    for (char *slash = strrchr(strcpy(above, name), '/'); slash; slash = strrchr(above, '/')) {
        *slash = 0;
        is_declared_above |= flags_of(above) & DECLARED;
    }
    if (flags & DECLARED || !is_declared_above)
        compare(sight, name, flags);
}

static bool may_go_on(Sight *sight) {
    if (is_viewing()) {
        tell(sight, "started", "", NULL);
        each_flagged(compare_entry, sight);
    }
    return !sight->is_refused;
}

typedef struct {
    int events;
    const char *name, **names; /* The handed path that is being added, and each watch's. */
    bool is_blind;
} Sentry;

typedef struct {
    Sentry *sentry;
    const char *path;
} Watched;

static void watch(Sentry *sentry, const char *path);

static int watch_member(const struct dirent64 *entry, void *context) {
    Watched *folder = context;
    char path[strlen(folder->path) + NAME_MAX + 2];
    sprintf(path, "%s/%s", folder->path, entry->d_name);
    if (!is_dots(entry->d_name) && !is_tessels(entry->d_name) && entry->d_type != DT_REG &&
        entry->d_type != DT_LNK)
        watch(folder->sentry, path);
    return 0;
}

static void watch(Sentry *sentry, const char *path) {
    int number = KERNEL(inotify_add_watch, sentry->events, path, IN_OPEN);
    sentry->is_blind |= number < 0 && errno != ENOENT && errno != EACCES && errno != ENOTDIR;
    sentry->is_blind |= number >= MAX_WATCHES;
    if (number >= 0 && !sentry->is_blind) {
        sentry->names[number] = sentry->name;
        each_entry(path, watch_member, &(Watched){sentry, path});
    }
}

static void stand_guard(Sentry *sentry, Sight *sight, const struct stat *disk, pid_t program) {
    char events[4096] __attribute__((aligned(8))), link[32];
    sprintf(link, "/proc/%d/cwd", program);
    each_entry("/proc/self/fd", close_other, &sentry->events);
    for (bool goes_on = true; goes_on;) {
        poll(&(struct pollfd){sentry->events, POLLIN}, 1, SENTRY_MILLISECONDS);
        goes_on = KERNEL(readlinkat, AT_FDCWD, link, events, 1) > 0 || errno == EACCES;
        for (long size; (size = KERNEL(read, sentry->events, events, sizeof events)) > 0;)
            for (struct inotify_event *each = (void *)events; (char *)each < events + size;
                 each = (void *)(each->name + each->len))
                for (size_t at = 0; at < sight->count; at++)
                    if (each->mask & IN_Q_OVERFLOW ||
                        (each->mask == IN_OPEN && sentry->names[each->wd] == sight->handed[at] &&
                         !(each->len && is_tessels(each->name))))
                        tell(sight, "opened", sight->handed[at], &disk[at]);
    }
}

static void post_sentry(Sight *sight, const char *executable) {
    Sentry sentry = {KERNEL(inotify_init1, IN_CLOEXEC | IN_NONBLOCK)};
    struct stat disk[sight->count];
    bool has_any = false;
    sentry.names = calloc(MAX_WATCHES, sizeof *sentry.names);
    for (size_t at = 0; at < sight->count; at++) {
        if (status_of(sentry.name = sight->handed[at], &disk[at]) &&
            strcmp(sentry.name, executable)) {
            watch(&sentry, sentry.name);
            has_any = true;
        }
        if (sentry.is_blind)
            tell(sight, "opened", sentry.name, &disk[at]);
    }
    pid_t program = KERNEL(getpid);
    pid_t parent = has_any && !sentry.is_blind ? KERNEL(clone, SIGCHLD) : -1;
    if (parent == 0 && KERNEL(clone, SIGCHLD) == 0)
        stand_guard(&sentry, sight, disk, program);
    if (parent == 0)
        KERNEL(exit_group, 0);
    if (parent > 0)
        KERNEL(wait4, parent);
    KERNEL(close, sentry.events);
    free(sentry.names);
}

static bool may_start(Sight *sight, const char *program) {
    Place place;
    hand(sight, without_root(strdupa(program)));
    if (find_private(&place, "."))
        hand_descriptor(sight, AT_FDCWD);
    each_entry("/proc/self/fd", hand_if_inherited, sight);
    if (!may_go_on(sight))
        return false;
    post_sentry(sight, program);
    return true;
}

/* Where tracing is denied, Python runs `ldconfig` to find libraries. It has no use for our files. */
bool prepare_untraced(const char *program, char **arguments) {
    Sight sight = {basename(program), "/"};
    Place place;
    sight.is_in_private_folder = find_private(&place, ".");
    for (char **each = arguments + !!*arguments; *each; each++)
        *each = with_private_path(&sight, *each);
    for (char **each = environ; *each; each++)
        *each = with_private_path(&sight, *each);
    if (!is_viewing() || is_traced() || !strncmp(sight.program, "ldconfig", 8))
        return true;
    note_effect();
    return may_start(&sight, program);
}

bool may_leave_view(const char *program) {
    Sight sight = {program_invocation_short_name, "/"};
    for (size_t at = 0; at < mounted.count; at++)
        hand(&sight, mounted.handed[at]);
    return may_start(&sight, program);
}

static bool only_carries(char **arguments) {
    for (; *arguments; arguments++)
        for (const char *const *word = carried; *word; word++)
            if (!strncmp(*arguments, *word, strlen(*word) + !strchr(*word, '-')))
                return !strcmp(program_invocation_short_name, "ssh") &&
                       (**word != 'r' || (arguments[1] && !strcmp(arguments[1], "--server")));
    return false;
}

__attribute__((constructor)) static void check_submitter(int count, char **arguments) {
    for (const char *const *name = submitters; *name; name++) {
        Sight sight = {*name, "/"};
        if (strcmp(program_invocation_short_name, *name) || !is_viewing() || only_carries(arguments))
            continue;
        each_entry("/proc/self/fd", hand_if_inherited, &sight);
        if (!may_go_on(&sight))
            _exit(126);
    }
}

/* A container's runtime that does call this library shows the container what is at `path`. */
static int show(Place *place, const char *path) {
    if (resolve(place, AT_FDCWD, path, FOLLOW) < 0)
        return -1;
    if (place->side == PRIVATE) {
        copy_up(place, 0);
        hand(&mounted, place->name);
        return 0;
    }
    Sight sight = {program_invocation_short_name, place->name};
    return !place->name || may_go_on(&sight) ? 0 : fail(EPERM);
}

int mount(const char *source, const char *target, const char *type, unsigned long flags,
          const void *data) {
    Place from = {.path = source}, to;
    bool is_bound = (flags & (MS_BIND | MS_REMOUNT)) == MS_BIND;
    if ((is_bound && show(&from, source) < 0) || resolve(&to, AT_FDCWD, target, FOLLOW) < 0)
        return -1;
    return KERNEL(mount, from.path, to.path, type, flags, data);
}

int chroot(const char *path) {
    Place place;
    return show(&place, path) < 0 ? -1 : KERNEL(chroot, place.path);
}
