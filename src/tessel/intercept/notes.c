/* Noting what the job does besides changing files: its looks, its programs and its connections. */
#include "view.h"

#include "observer.h"

#include <arpa/inet.h>
#include <gnu/lib-names.h>
#include <link.h>
#include <signal.h>
#include <stddef.h>
#include <sys/un.h>

enum { HASHED_BYTES = 1 << 28 };

static bool is_first(char kind, const char *path, long detail) {
    bool *is_noted = SLOT(bool, NOTE, kind, hash_text(path), detail), was_noted = *is_noted;
    *is_noted = true;
    return !was_noted;
}

/* These hold nothing that a job could have made or could depend on. */
bool is_kernels(const char *path) {
    return !strncmp(path, "/proc/", 6) || !strncmp(path, "/sys/", 5) ||
           (!strncmp(path, "/dev/", 5) && strncmp(path, "/dev/shm/", 9));
}

bool is_ignored(const char *path) {
    return is_kernels(path) || strstr(path, "/__pycache__") || strstr(path, STORE_NAME);
}

/* Digests of what a look finds. */

static uint64_t mix(uint64_t digest, uint64_t word) {
    __uint128_t product = (__uint128_t)(digest ^ word ^ 0x2d358dccaa6c78a5) * 0x9e3779b97f4a7c15;
    return (uint64_t)product ^ (uint64_t)(product >> 64) ^ (digest << 1 | digest >> 63);
}

static long digest_content(void *path) {
    uint64_t words[2048], digest = 0;
    int file = RAW(openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC | O_NONBLOCK);
    long size;
    while ((size = RAW(read, file, words, sizeof words)) > 0) {
        memset((char *)words + size, 0, -size & 7);
        for (long at = 0; 8 * at < size; at++)
            digest = mix(digest, words[at]);
    }
    RAW(close, file);
    return mix(digest, size);
}

static int digest_name(const struct dirent64 *entry, void *digest) {
    *(uint64_t *)digest += is_hidden_name(entry->d_name) ? 0 : mix(0, hash_text(entry->d_name));
    return 0;
}

/* It is 0 only if nothing is there. Exempt and large files are known by their times. */
long sight_of(const char *path, How how, bool is_tracked) {
    struct statx status;
    char target[PATH_MAX] = "";
    if (describe(AT_FDCWD, path, how == ASKS_LINK ? AT_SYMLINK_NOFOLLOW : 0, &status))
        return 0;
    uint64_t digest = 0;
    if (S_ISLNK(status.stx_mode)) {
        RAW(readlinkat, AT_FDCWD, path, target, sizeof target - 1);
        digest = hash_text(target);
    } else if (S_ISDIR(status.stx_mode)) {
        int folder = RAW(openat, AT_FDCWD, path, O_PATH | O_CLOEXEC);
        if (descriptor_path(folder, target) >= 0 && strcmp(target, path))
            digest = hash_text(target); /* Looks from inside it are noted by their real paths. */
        RAW(close, folder);
        if (how == LISTS)
            each_entry(path, digest_name, &digest);
    } else if (S_ISREG(status.stx_mode)) {
        if (how == READS)
            digest = is_tracked && status.stx_size <= HASHED_BYTES
                         ? apart(digest_content, (char *)path)
                         : nanoseconds_of(status.stx_mtime);
        digest = mix(digest, status.stx_size);
    }
    return mix(digest, status.stx_mode) | 1;
}

/* For CALLS. */

bool spell_out(char *whole, int at, const char *path) {
    if (*path != '/' && descriptor_path(at, whole) < 0)
        return false;
    size_t length = *path == '/' ? 0 : strlen(whole);
    if (length + strlen(path) + 2 > PATH_MAX)
        return false;
    if (strcmp(path, "."))
        strcpy(stpcpy(whole + length, length > 1 ? "/" : ""), path);
    return true;
}

static bool is_calls_own(const char *path) {
    return find_slot((Key){NOTE, WROTE, hash_text(path), own_call});
}

static void note_sight(const char *path, How how);

/* Python reads a module's compiled form in place of its source. */
static __attribute__((noinline)) void note_source(const char *path, const char *cache) {
    char source[PATH_MAX];
    const char *name = strchr(cache + 1, '/');
    strcpy(mempcpy(mempcpy(source, path, cache - path), name, strcspn(name, ".")), ".py");
    if (is_tracked_path(source))
        note_sight(source, READS);
}

/* A link that leads to an exempt file, as /lib does, is no reason to read all of that. */
static void note_way(const char *path, How how, bool leads_to_exempt) {
    const char *cache = how == READS ? strstr(path, "/__pycache__/") : NULL;
    if (cache)
        return note_source(path, cache);
    if (is_ignored(path) || is_calls_own(path) || !is_first(LOOK, path, own_call << 8 | how))
        return;
    bool is_tracked = !leads_to_exempt && is_tracked_path(path);
    add_record(CALLS, LOOK, path, (Facts){0, how, sight_of(path, how, is_tracked), !is_tracked});
}

static void note_sight(const char *path, How how) { note_way(path, how, false); }

/* Before a change. `how` is what its result depends on. */
void note_use(const Site *site, How how, bool only_appends) {
    if ((!own_call && !head->open_calls) || is_ignored(site->path))
        return;
    if (own_call)
        note_sight(site->path, how);
    if (!own_call || is_first(WROTE, site->path, own_call))
        add_record(CALLS, WROTE, site->path, (Facts){.a = only_appends, .c = !site->is_tracked});
}

/* A write through a descriptor may be to a file that a call is using. Errors are not replayed. */
void note_write(int file) {
    struct statx status;
    if (!head || !head->open_calls || (is_script && file == STDERR_FILENO) ||
        describe(file, "", AT_STATX_DONT_SYNC, &status) || !S_ISREG(status.stx_mode) || !take_log_lock())
        return;
    if (is_first(WROTE, "", mix(mix(status.stx_ino, own_call), head->open_calls)))
        add_record(CALLS, WROTE, "", (Facts){status.stx_ino});
    give_log_lock();
}

/* No later run would be told the same, so the call is not recorded. */
void note_room(const char *path) {
    if (!own_call || !is_observed() || !path || is_kernels(path) ||
        RAW(faccessat, AT_FDCWD, path, F_OK) || !take_log_lock())
        return;
    add_record(CALLS, UNSEEN, path, (Facts){.other = "its free room was asked for"});
    give_log_lock();
}

/* For LOG. */

static void note_found(const Site *site, How how) {
    const struct statx *self = &site->self;
    how = self->stx_mode || how == UPDATES ? how : ASKS;
    bool is_plain =
        !self->stx_mode || (how == LISTS ? S_ISDIR(self->stx_mode) : S_ISREG(self->stx_mode));
    /* An empty file may be new only since it was opened to add to. */
    bool is_own = self->stx_mode && is_new(self, LOG) && (how != READS || self->stx_size);
    if (site->is_tracked && is_own && how == LISTS && !own_looks &&
        is_first(OWN_LISTING, site->path, 0))
        add_record(LOG, OWN_LISTING, site->path, (Facts){0});
    if (!site->is_tracked || !is_plain || is_own || !is_first(LOOK, site->path, how))
        return;
    shared->misses += how == ASKS;
    if (how == LISTS)
        list_entries(site->path);
    add_record(LOG, LOOK, site->path,
               (Facts){self->stx_mode ? self->stx_ino : 0, how,
                       self->stx_mode ? (long)self->stx_size : -1,
                       self->stx_mode ? nanoseconds_of(self->stx_mtime) : 0});
}

static bool is_plainly_exempt(const char *path) {
    return *path == '/' && !strstr(path, "/..") && !is_tracked_path(path);
}

/* Most are noted before the call. One that only asks is noted in LOG if it finds nothing. */
void note_look(int at, const char *path, How how) {
    Site site;
    bool only_asks = how == ASKS || how == ASKS_LINK;
    if (!path || !*path || is_kernels(path) ||
        (only_asks && !own_call && !(head && head->open_calls)) || !take_log_lock())
        return;
    int following = how == ASKS_LINK ? NO_FOLLOW : FOLLOW;
    bool is_found =
        (own_call || !is_plainly_exempt(path)) && !find_site(&site, at, path, following);
    if (is_found && !only_asks)
        note_found(&site, how);
    char way[PATH_MAX + 1] = "="; /* It may lead through a link. */
    if (is_found && !only_asks && site.is_tracked && spell_out(way + 1, at, path) &&
        strcmp(way + 1, site.path) && is_first(LOOK, way, 0))
        list_name(way);
    if (!own_call && is_found && head->open_calls && is_first(LOOK, site.path, -head->open_calls))
        add_record(CALLS, LOOK, site.path, (Facts){0, how});
    if (own_call && how != UPDATES && is_found) /* The way to it may be the call's own link. */
        note_sight(site.path, how);
    if (own_call && how != UPDATES &&
        !(is_found && (is_calls_own(site.path) || is_kernels(site.path))) &&
        spell_out(site.path, at, path))
        note_way(site.path, how, is_found && !site.is_tracked);
    give_log_lock();
}

/* Only that something old is there. The job may take another way once it has gone. */
void note_presence(int at, const char *path) {
    Site site;
    if (!path || !*path || is_ignored(path) || !take_log_lock())
        return;
    if (!is_plainly_exempt(path) && !find_site(&site, at, path, NO_FOLLOW) && site.is_tracked &&
        site.self.stx_mode && !is_new(&site.self, LOG) && is_first(PRESENT, site.path, 0))
        add_record(LOG, PRESENT, site.path, (Facts){.c = nanoseconds_of(site.self.stx_mtime)});
    give_log_lock();
}

/* If a folder on the way is missing, that is what was seen. */
void note_miss(int at, const char *path) {
    Site site;
    char way[PATH_MAX];
    if (!path || !*path || is_kernels(path) || strlen(path) >= sizeof way || !take_log_lock())
        return;
    int error = is_plainly_exempt(path) ? -EPERM : find_site(&site, at, strcpy(way, path), FOLLOW);
    for (char *slash; error == -ENOENT && (slash = strrchr(way, '/')) && slash > way;) {
        *slash = 0;
        error = find_site(&site, at, way, FOLLOW);
    }
    if (!error && !site.self.stx_mode) {
        note_found(&site, ASKS);
        if (own_call)
            note_sight(site.path, ASKS);
    }
    give_log_lock();
}

/* For `observer.py`. */
void tessel_log_declare(const char *path, bool is_update, long now) {
    if (!take_log_lock())
        return;
    if (is_tracked_path(path) && is_first(DECLARED_PATH, path, is_update))
        add_record(LOG, DECLARED_PATH, path, (Facts){.a = is_update, .b = now});
    give_log_lock();
}

/* Programs. */

void note_program(const char *path) {
    char whole[PATH_MAX];
    struct statx status;
    if (!path || describe(AT_FDCWD, path, 0, &status) || !take_log_lock())
        return;
    if (spell_out(whole, AT_FDCWD, path) && is_first(STARTED, whole, 0)) {
        add_record(LOG, STARTED, whole, (Facts){0});
        sync_log();
    }
    give_log_lock();
}

/* A resume looks in these for system calls that no hook has seen. */
void note_library_file(const char *path) {
    char whole[PATH_MAX];
    const char *name = strrchr(path, '/');
    if (!name || !strcmp(name + 1, LIBC_SO) || !strcmp(name + 1, LIBPTHREAD_SO) ||
        !strcmp(name + 1, LD_SO) || !strcmp(path, library_path()) || !take_log_lock())
        return;
    if (spell_out(whole, AT_FDCWD, path) && is_first(LIBRARY, whole, 0))
        add_record(LOG, LIBRARY, whole, (Facts){0});
    give_log_lock();
}

static int note_loaded(struct dl_phdr_info *loaded, size_t size, void *context) {
    return note_library_file(loaded->dlpi_name), 0;
}

THREADS_OWN bool has_loaded;

void note_loaded_libraries(void) {
    has_loaded = false;
    dl_iterate_phdr(note_loaded, NULL);
}

void end_if_rehearsal(void) {
    if (!head || !head->rehearser)
        return;
    RAW(kill, head->rehearser, SIGKILL);
    RAW(kill, subject ? subject : RAW(getpid), SIGKILL);
}

static long birth_of(const char *path) {
    struct statx status = {0};
    RAW(statx, AT_FDCWD, path, AT_SYMLINK_NOFOLLOW, STATX_BTIME | STATX_MTIME, &status);
    return nanoseconds_of(status.stx_mask & STATX_BTIME ? status.stx_btime : status.stx_mtime);
}

/* Before a call that may change what is at a site. If that is untracked, no undo will reach it. */
void note_untracked_change(const Site *site) {
    if (!site->is_tracked && own_looks && !is_ignored(site->path))
        list_name(site->path); /* It may be a task's change. */
    if (site->is_tracked || own_looks || is_ignored(site->path))
        return;
    if (head->rehearser && site->self.stx_mode && site->self.stx_size &&
        birth_of(site->path) <= birth_of(run_folder()))
        end_if_rehearsal();
    if (is_first(NOT_UNDONE, site->path, 0))
        add_record(LOG, NOT_UNDONE, site->path, (Facts){0});
}

void note_unseen(const char *path, const char *reason) {
    end_if_rehearsal();
    if (!take_log_lock())
        return;
    if (own_call || childs_call)
        add_record(CALLS, UNSEEN, path, (Facts){.other = reason})->mark =
            own_call ? own_call : childs_call;
    if (is_first(UNSEEN, path, 0)) {
        add_record(LOG, UNSEEN, path, (Facts){.other = reason});
        sync_log();
    }
    give_log_lock();
}

/* Connections. */

typedef union {
    struct sockaddr any;
    struct sockaddr_in four;
    struct sockaddr_in6 six;
    struct sockaddr_un local;
    char bytes[sizeof(struct sockaddr_un) + 1];
} Address;

enum { ADDRESS_BYTES = sizeof(Address) + 16 };

/* Returns what a listener there is known by, or 0 for an address of another family. */
static uint64_t write_address(char text[ADDRESS_BYTES], const Address *address) {
    int family = address->any.sa_family, port = ntohs(address->four.sin_port);
    const char *name = address->local.sun_path;
    if (family == AF_UNIX) {
        snprintf(text, ADDRESS_BYTES, "%s%.108s", *name ? "" : "@", name + !*name);
        return hash_text(text);
    }
    if (family != AF_INET && family != AF_INET6)
        return 0;
    inet_ntop(family,
              family == AF_INET ? (void *)&address->four.sin_addr : (void *)&address->six.sin6_addr,
              text, ADDRESS_BYTES);
    sprintf(strchr(text, 0), ":%d", port);
    return port;
}

/* A socket can be given only this machine's addresses. */
static bool is_here(Address address, socklen_t size) {
    if (address.any.sa_family == AF_UNIX)
        return true;
    address.four.sin_port = 0;
    int probe = RAW(socket, address.any.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0);
    bool is_own = !RAW(bind, probe, &address, size);
    RAW(close, probe);
    return is_own;
}

void note_listener(int socket) {
    Address address = {0};
    char text[ADDRESS_BYTES];
    if (RAW(getsockname, socket, &address, &(socklen_t){sizeof address - 1}) || !take_log_lock())
        return;
    *SLOT(long, LISTENER, write_address(text, &address)) = own_call;
    give_log_lock();
}

static bool only_sends(int socket) {
    int type = 0;
    return !subject &&
           !RAW(getsockopt, socket, SOL_SOCKET, SO_TYPE, &type, &(socklen_t){sizeof type}) &&
           type == SOCK_DGRAM;
}

/* The C library asks these for the names of users and hosts, which changes nothing. */
bool names_accounts(const char *address) {
    return strstr(address, "/run/nscd/") || strstr(address, "/sss/pipes/nss") ||
           strstr(address, "/run/systemd/userdb/");
}

/* LOG gets an address again only if a path has been missed since. */
void note_connection(Call *call, int socket, const struct sockaddr *given, socklen_t size) {
    Address address = {0};
    char text[ADDRESS_BYTES], link[64] = "/proc/self/exe", program[PATH_MAX] = "";
    if (given && only_sends(socket))
        note_effect();
    if (!given || only_sends(socket))
        return;
    memcpy(&address, given, size = size < sizeof address ? size : sizeof address - 1);
    uint64_t listener = write_address(text, &address);
    struct statx status;
    bool is_dead =
        address.any.sa_family == AF_UNIX && *text != '@' && describe(AT_FDCWD, text, 0, &status);
    if (!listener || is_dead || !take_log_lock())
        return;
    const long *its_call = find_slot((Key){LISTENER, listener});
    its_call = its_call && is_here(address, size) ? its_call : NULL;
    if (!its_call && !names_accounts(text)) {
        end_if_rehearsal();
        note_scripts_effect();
    }
    if (subject)
        sprintf(link, "/proc/%d/exe", subject);
    RAW(readlinkat, AT_FDCWD, link, program, sizeof program - 1);
    Facts facts = {0, !is_script, RAW(gettid) != RAW(getpid), 0, program};
    long *is_noted = SLOT(long, NOTE, CONNECTED, hash_text(text), own_call);
    if (own_call && !(its_call && *its_call == own_call) && !*is_noted) {
        call->records[CALLS] = add_record(CALLS, CONNECTED, text, facts);
        *(call->counters[1] = is_noted) = true;
    }
    if (its_call && *its_call && *its_call != own_call) /* That call serves another process. */
        add_record(CALLS, CONNECTED, text, facts)->mark = *its_call;
    long *misses = SLOT(long, COUNTER, hash_text(text), facts.a, facts.b);
    if (!its_call && *misses <= shared->misses) {
        call->records[LOG] = add_record(LOG, CONNECTED, text, facts);
        *(call->counters[0] = misses) = shared->misses + 1;
        sync_log();
    }
    call->ending = ENDS_CONNECTION;
    give_log_lock();
}

/* One that nothing listened to has done nothing. MPI's launchers try every X display so. */
void after_connection(Call *call, bool is_refused) {
    if (!is_refused || !take_log_lock())
        return;
    for (Log log = LOG; log < LOGS; log++)
        if (call->records[log])
            call->records[log]->state = REFUSED;
    for (int at = 0; at < 2; at++)
        if (call->counters[at])
            *call->counters[at] = 0;
    give_log_lock();
}
