/* Observing calls that change what has a name, or a file's attributes. Each holds the lock from
 * here until `end_call`. */
#include "view.h"

#include "observer.h"

#include <linux/magic.h>
#include <signal.h>
#include <sys/statfs.h>

enum { COPIED_BYTES = 1 << 20 }; /* A larger file is not emptied, but gives way to an empty one. */

static bool exists(const Site *site) { return site->self.stx_mode; }
static bool is_folder(const Site *site) { return S_ISDIR(site->self.stx_mode); }

static void await_result(Call *call, Record *record) {
    Record **free = call->records;
    while (*free)
        free++;
    *free = record;
}

/* Returns 1 if the path's folder is there, 0 if the call will fail by itself, and -1 to fail it. */
static int enter(Call *call, Site *site, int at, const char *path, int following) {
    if (!call->holds_lock && !(call->holds_lock = take_log_lock()))
        return 0;
    int error = find_site(site, at, path, following);
    if (error == -EMFILE || error == -ENFILE || error == -ENOMEM)
        return fail(-error);
    if (error == -EOVERFLOW || error == -EIO || error == -ENOSYS || error == -EPERM)
        give_up(LOG, error, path ? path : "");
    if (error == -ENOENT && own_call) /* With that folder, the change would have been made. */
        note_miss(at, path);
    if (site->is_tracked && head->fenced)
        return fail(EROFS);
    call->is_tracked |= site->is_tracked;
    if (!error)
        count_if_installed(site->path);
    return !error;
}

static long holder_of(const Site *site) {
    return exists(site) ? inode_of(&site->self)->serial : NO_HOLDER;
}

/* Than the job left there. */
bool has_other_holder(const Site *site) {
    long left = name_of(site)->holder;
    return left && left != holder_of(site);
}

/* Whether the job has made this folder or moved it in, so that all its own entries are known. */
bool is_own_folder(const struct statx *status) {
    const Inode *inode = find_inode(status);
    return inode && (inode->is_moved_in || is_new(status, LOG));
}

/* Before the job changes what has this name. */
static void check_name(const Site *site) {
    if (has_other_holder(site)) {
        Name *name = name_of(site);
        bool is_gone = !exists(site) || strstr(site->path, STORE_NAME); /* No stranger's is there. */
        add_record(LOG, THEIR_CHANGE, site->path,
                   (Facts){.a = name->made[LOG] || is_own_folder(&site->folder), .c = is_gone});
        name->holder = holder_of(site);
        sync_log();
    }
}

static void keep_attributes_once(Log log, const Site *site) {
    long *stamp = SLOT(long, DESCRIBED, inode_of(&site->self)->serial, log);
    if (*stamp != stamp_of(log))
        keep_attributes(log, site);
    *stamp = stamp_of(log);
}

/* Before a record names a path that may later move with a new folder. */
void mind_folder(Log log, const Site *site) {
    if (is_new(&site->folder, log))
        shared->has_moved_old[log] = stamp_of(log);
}

/* Whatever has the name is about to lose it. */
static void keep_holder(Call *call, Log log, const Site *site) {
    if (is_new(&site->self, log))
        return;
    mind_folder(log, site);
    call->syncs |= log == LOG;
    if (!is_folder(site))
        return await_result(call, keep_file(log, site));
    keep_attributes(log, site);
    await_result(call, add_record(log, OLD_FOLDER, site->path, (Facts){site->self.stx_ino}));
    if (log == LOG)
        sync_log();
}

static bool lacks_record(Log log, const Site *site) {
    return !is_new(&site->folder, log) && name_of(site)->made[log] != stamp_of(log);
}

/* Returns whether this is the folder's first new name. */
static bool enter_folder(const Site *site) {
    bool *is_entered = SLOT(bool, NOTE, IN_FOLDER, inode_of(&site->folder)->serial);
    if (*is_entered)
        return false;
    add_record(LOG, IN_FOLDER, site->path, (Facts){.a = nanoseconds_of(site->folder.stx_mtime)});
    return *is_entered = true;
}

/* A free name is about to be taken. */
static void keep_absence(Call *call, Log log, const Site *site) {
    if (!lacks_record(log, site))
        return;
    /* An undo clears a name for the old file that had it, even with no record. */
    bool matters = log == LOG && name_of(site)->holder != NO_HOLDER && !strstr(site->path, STORE_NAME);
    bool is_first = matters && enter_folder(site);
    await_result(call, add_record(log, NEW_NAME, site->path, (Facts){0}));
    if (is_first)
        sync_log();
    else if (matters)
        secure_new_name(call);
}

/* For `observer.py`, which then syncs the log once for many. */
void tessel_log_expect(const char *path) {
    Site site;
    if (!take_log_lock())
        return;
    if (!find_site(&site, AT_FDCWD, path, NO_FOLLOW) && site.is_tracked && !exists(&site) &&
        !head->fenced && lacks_record(LOG, &site)) {
        enter_folder(&site);
        add_record(LOG, NEW_NAME, site.path, (Facts){0});
        name_of(&site)->made[LOG] = stamp_of(LOG);
    }
    give_log_lock();
}

static void vacate(Call *call, const Site *site) {
    call->vacated = name_of(site);
    call->vacated->holder = 0; /* This process may be killed. */
    call->ending = ENDS_NAMING;
    if (head->notes_gone && !call->vacated->was_gone && is_new(&site->self, LOG))
        await_result(call, add_record(LOG, GONE, site->path, (Facts){site->self.stx_ino}));
}

static bool is_spared(const Site *site) {
    const Inode *inode = S_ISREG(site->self.stx_mode) ? find_inode(&site->self) : NULL;
    return inode && inode->is_spared && site->self.stx_nlink == 1 && is_new(&site->self, LOG);
}

static char *spared_path(char item[PATH_MAX + 80], const struct statx *self) {
    sprintf(item, "%s/../calls/%llu-%llu-%ld", run_folder(), (unsigned long long)self->stx_ino,
            (unsigned long long)self->stx_size, nanoseconds_of(self->stx_mtime));
    return item;
}

/* If this fails, the call that made the file only has to run again. */
static void spare(const Site *site) {
    char item[PATH_MAX + 80];
    RAW(linkat, AT_FDCWD, site->path, AT_FDCWD, spared_path(item, &site->self), 0);
}

/* For `observer.py`. LOG is told that its item has moved to the path. */
void tessel_log_welcome_back(const char *path, const char *item) {
    char spared[PATH_MAX + 80];
    Site site;
    if (!take_log_lock())
        return;
    if (!find_site(&site, AT_FDCWD, path, NO_FOLLOW) && exists(&site)) {
        RAW(unlinkat, AT_FDCWD, spared_path(spared, &site.self), 0);
        inode_of(&site.self)->item[STEPS] = 0;
        if (*item && !sync_folder_of(site.path)) {
            Record *record = add_record(LOG, MOVED, item, (Facts){site.self.stx_ino, .other = path});
            if (!sync_log() && !RAW(unlinkat, AT_FDCWD, item, 0) &&
                !sync_folder_of(strcpy(spared, item))) {
                record->state = MADE;
                if (!strcmp(item, item_path(spared, inode_of(&site.self)->item[LOG])))
                    inode_of(&site.self)->item[LOG] = 0;
            }
        }
    }
    give_log_lock();
}

/* The call is going to put something at a site, or with `is_removal` to take it away. */
static void keep_name(Call *call, const Site *site, bool is_removal) {
    check_name(site);
    check_for_stranger(site);
    if (is_spared(site))
        spare(site);
    EACH_UNDO_LOG(log)
        (exists(site) ? keep_holder : keep_absence)(call, log, site);
    if (exists(site) && (is_folder(site) || site->self.stx_nlink == 1))
        call->dropped = inode_of(&site->self);
    if (is_removal)
        return vacate(call, site);
    if (site->is_tracked && is_own_folder(&site->folder))
        list_name(site->path);
    call->taken = name_of(site);
    call->taken->holder = 0;
    call->taken->is_awaited = !exists(site);
    call->ending = ENDS_NAMING;
}

/* Whether the kernel will let the name go. Otherwise no before-image is needed, or may be possible.
 */
static bool may_lose_name(const Site *site) {
    char folder[PATH_MAX];
    *(char *)mempcpy(folder, site->path, strrchr(site->path, '/') + 1 - site->path) = 0;
    uid_t user = geteuid();
    if (user != getuid()) /* The kernel would answer for the other one. */
        return true;
    long error = RAW(faccessat, AT_FDCWD, folder, W_OK);
    return error != -EACCES && error != -EROFS &&
           !(site->folder.stx_mode & S_ISVTX && user && user != site->self.stx_uid &&
             user != site->folder.stx_uid);
}

int before_making(Call *call, int at, const char *path, bool is_link) {
    Site site;
    int found = enter(call, &site, at, path, NO_FOLLOW);
    if (found <= 0)
        return found;
    if (exists(&site))
        return note_look(AT_FDCWD, site.path, ASKS_LINK), 0;
    note_use(&site, ASKS_LINK, false);
    if (!site.is_tracked && !is_ignored(site.path))
        list_name(site.path);
    if (!site.is_tracked)
        return 0;
    keep_name(call, &site, false);
    call->at = at, call->path = path, call->is_birth = !is_link, call->is_link = is_link;
    remember_folder(site.path, 0); /* If it turns out to be one, it is likely to be used next. */
    return 0;
}

static void take_outlets(Call *call, const char *from, int to_at, const char *to) {
    if (*from && has_outlets_at(from))
        call->at = to_at, call->outlets_go.path = to, call->outlets_go.old_length = strlen(from);
}

static long sync_content(void *context) {
    const Site *site = context;
    int file = RAW(openat, AT_FDCWD, site->path, O_RDONLY | O_CLOEXEC);
    long error = file < 0 ? 0 : is_folder(site) ? RAW(syncfs, file) : RAW(fsync, file);
    RAW(close, file);
    return error == -EINVAL ? 0 : error;
}

/* Tessel is about to give this a name in the user's folder. Returns -1 if that must fail. */
static int secure_output(const Site *from, const Site *to) {
    if (!head->keeps || own_mark < 0 || strstr(to->path, STORE_NAME) ||
        !(S_ISREG(from->self.stx_mode) || is_folder(from)))
        return 0;
    long error = apart(sync_content, (Site *)from);
    return error ? fail(-error) : 0;
}

int before_link(Call *call, int at, const char *path, int following, int to_at,
                const char *to_path) {
    Site from, to;
    int result = before_making(call, to_at, to_path, true);
    if (result || !call->is_link || find_site(&to, to_at, to_path, NO_FOLLOW))
        return result;
    const char *source = path && !find_site(&from, at, path, following) ? from.path : "";
    if (*source && secure_output(&from, &to))
        return -1;
    take_outlets(call, source, to_at, to_path);
    EACH_UNDO_LOG(log)
        await_result(call, add_record(log, HARD_LINK, to.path, (Facts){.other = source}));
    if (own_call)
        add_record(CALLS, UNSEEN, to.path, (Facts){.other = "it is a hard link"});
    return 0;
}

static int stop_at_name(const struct dirent64 *entry, void *context) {
    return !is_dots(entry->d_name);
}

int before_removal(Call *call, int at, const char *path, bool wants_folder) {
    Site site;
    int found = enter(call, &site, at, path, NO_FOLLOW);
    if (found <= 0)
        return found;
    if (!exists(&site) || is_folder(&site) != wants_folder)
        return note_look(AT_FDCWD, site.path, ASKS_LINK), 0;
    note_use(&site, wants_folder ? LISTS : ASKS_LINK, false);
    if (!wants_folder)
        note_untracked_change(&site);
    bool is_old = !is_new(&site.self, LOG);
    if (!site.is_tracked || (is_old && !may_lose_name(&site)) ||
        (is_old && wants_folder && each_entry(site.path, stop_at_name, NULL) > 0))
        return 0;
    keep_name(call, &site, true);
    return 0;
}

static void keep_source(Call *call, Log log, const Site *from, const Site *to) {
    bool is_own = is_new(&from->self, log);
    if (is_own && !(is_folder(from) && shared->has_moved_old[log] == stamp_of(log)))
        return;
    if (!to->is_tracked && !is_folder(from)) /* Nothing would see what becomes of it there. */
        return keep_holder(call, log, from);
    shared->has_moved_old[log] = stamp_of(log);
    await_result(call, add_record(log, MOVED, from->path,
                                  (Facts){from->self.stx_ino, is_own, .other = to->path}));
    const char *store = strstr(to->path, STORE_NAME);
    if (log == LOG && !(store && strstr(store, "/aside/from-"))) { /* That path says where it was. */
        call->syncs = true;
        sync_log();
    }
}

static bool is_same_file(const Site *one, const Site *other) {
    return exists(other) && inode_of(&one->self) == inode_of(&other->self);
}

static bool is_same_device(const Site *one, const Site *other) {
    return one->folder.stx_dev_major == other->folder.stx_dev_major &&
           one->folder.stx_dev_minor == other->folder.stx_dev_minor;
}

typedef struct {
    Site *from;
    char *to;
} Move;

static void meet_folder(Move *move);

/* Leaves the move as it found it, so that a deep tree needs no more paths on the stack. */
static int meet_entry(const struct dirent64 *entry, void *context) {
    Move *move = context;
    Site *site = move->from;
    size_t from = strlen(site->path), to = strlen(move->to);
    if (is_dots(entry->d_name) || (from > to ? from : to) + strlen(entry->d_name) + 2 > PATH_MAX)
        return 0;
    struct statx above = site->folder;
    site->folder = site->self;
    sprintf(site->path + from, "/%s", entry->d_name);
    strcpy(move->to + to, site->path + from);
    if (is_tracked_path(move->to) && !describe(AT_FDCWD, site->path, AT_SYMLINK_NOFOLLOW, &site->self)) {
        Inode *inode = inode_of(&site->self);
        name_of(site)->holder = inode->serial;
        if (!inode->is_tracked)
            inode->rules = -1; /* The next write through a descriptor decides that again. */
        if (is_folder(site))
            meet_folder(move);
        bool is_edited = site->self.stx_nlink > 1 && has_other_content(site); /* By another name. */
        if (S_ISREG(site->self.stx_mode) && !is_edited)
            remember_content(inode, &site->self);
    }
    site->self = site->folder, site->folder = above;
    site->path[from] = move->to[to] = 0;
    return 0;
}

/* What comes along in a folder from an untracked place is the job's, as it is now. */
static void meet_folder(Move *move) {
    bool is_listed = !each_entry(move->from->path, meet_entry, move);
    inode_of(&move->from->self)->is_moved_in = is_listed;
}

int before_rename(Call *call, int at, const char *path, int to_at, const char *to_path, int flags) {
    Site from, to;
    int found = enter(call, &from, at, path, NO_FOLLOW);
    if (found <= 0 || (found = enter(call, &to, to_at, to_path, NO_FOLLOW)) <= 0)
        return found;
    if (flags & ~RENAME_NOREPLACE && call->is_tracked)
        return fail(EINVAL); /* As on NFS. */
    if (!exists(&from) || is_same_file(&from, &to) || !is_same_device(&from, &to) ||
        (exists(&to) && (flags || is_folder(&from) != is_folder(&to) ||
                         (!is_new(&to.self, LOG) && !may_lose_name(&to))))) {
        note_look(AT_FDCWD, from.path, ASKS_LINK);
        return note_look(AT_FDCWD, to.path, ASKS_LINK), 0;
    }
    note_use(&from, S_ISREG(from.self.stx_mode) ? READS : ASKS_LINK, false);
    note_use(&to, ASKS_LINK, false);
    if (secure_output(&from, &to))
        return -1;
    note_untracked_change(&from);
    note_untracked_change(&to);
    if (is_folder(&from))
        remember_folder("", 0);
    if (own_call && is_folder(&from))
        add_record(CALLS, UNSEEN, from.path, (Facts){.other = "it is a folder that was renamed"});
    if (to.is_tracked) {
        keep_name(call, &to, false);
        call->at = to_at, call->is_birth = !from.is_tracked;
        /* An old file may become another on an overlay. Nothing is to be learnt of a new one. */
        call->path = from.is_tracked && is_new(&from.self, LOG) && !*call->records ? NULL : to_path;
        call->inode = from.is_tracked ? inode_of(&from.self) : NULL;
        call->moves_file_in = call->is_birth && S_ISREG(from.self.stx_mode);
        if (call->is_birth && is_folder(&from))
            meet_folder(&(Move){&from, to.path});
    }
    if (from.is_tracked) {
        check_name(&from);
        check_for_stranger(&from);
        EACH_UNDO_LOG(log)
            keep_source(call, log, &from, &to);
        vacate(call, &from);
        take_outlets(call, from.path, to_at, to_path);
    }
    return 0;
}

static __attribute__((noinline)) bool find_item(Site *site, long item) {
    char path[PATH_MAX];
    return item && !find_site(site, AT_FDCWD, item_path(path, item), NO_FOLLOW) && exists(site);
}

/* An old file that has moved to an untracked place is its own before-image. */
static bool needs_keeping(const Site *site) {
    const Inode *inode = S_ISREG(site->self.stx_mode) ? find_inode(&site->self) : NULL;
    return S_ISREG(site->self.stx_mode) && (site->is_tracked || (inode && inode->item[LOG]));
}

int before_describing(Call *call, int at, const char *path, int following) {
    Site site;
    int found = enter(call, &site, at, path, following);
    if (found <= 0 || !exists(&site))
        return found < 0 ? -1 : 0;
    note_use(&site, S_ISREG(site.self.stx_mode) ? READS : ASKS_LINK, false);
    bool is_item = !site.is_tracked;
    if ((is_item && !needs_keeping(&site)) || inode_of(&site.self)->is_output)
        return 0;
    Inode *inode = inode_of(&site.self);
    if (inode->time && !has_other_content(&site)) { /* A stranger's change must go on showing. */
        inode->time = 0; /* This process may be killed. */
        call->inode = inode, call->at = at, call->path = path ? path : "";
        call->ending = ENDS_DESCRIBING;
    }
    EACH_UNDO_LOG(log) {
        if (is_item ? !find_item(&site, inode->item[log]) : is_new(&site.self, log))
            continue;
        mind_folder(log, &site);
        keep_attributes_once(log, &site);
        if (log == LOG)
            sync_log();
    }
    return 0;
}

/* The file's time may be another now. It is no link, so the call has followed any. */
void after_describing(Call *call) {
    struct statx status;
    if (!describe(call->at, call->path, 0, &status) && find_inode(&status) == call->inode)
        call->inode->time = nanoseconds_of(status.stx_mtime);
}

/* Opening. */

static int stop_at_same(const struct dirent64 *entry, void *context) {
    struct statx status;
    return !is_dots(entry->d_name) &&
           !describe(atoi(entry->d_name), "", AT_STATX_DONT_SYNC, &status) &&
           find_inode(&status) == context;
}

static bool has_own_attributes(const char *path) {
    char names[256];
    long size = RAW(llistxattr, path, names, sizeof names);
    for (char *name = names; name < names + size; name += strlen(name) + 1)
        if (strcmp(name, "security.selinux") && strncmp(name, "lustre.", 7) &&
            strncmp(name, "trusted.", 8))
            return true;
    return size == -ERANGE;
}

/* The kernel grants this lease only if nobody has the file open. Returns 0 or -errno. */
static long try_lease(void *path) {
    int file = RAW(openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC | O_NONBLOCK);
    struct statfs system = {0};
    RAW(fcntl, file, F_SETSIG, SIGURG); /* If it is broken. The usual signal would kill. */
    long error = RAW(fcntl, file, F_SETLEASE, F_WRLCK);
    RAW(fstatfs, file, &system);
    RAW(close, file);
    return error == -EAGAIN && system.f_type == NFS_SUPER_MAGIC ? -EINVAL : error;
}

static bool may_be_open(const Site *site) {
    Inode *inode = inode_of(&site->self);
    char descriptors[64] = "/proc/self/fd";
    long error = apart(try_lease, (char *)site->path);
    if (!error || error == -EAGAIN)
        return error;
    if (subject)
        sprintf(descriptors, "/proc/%d/fd", subject);
    return inode->is_dirty || each_entry(descriptors, stop_at_same, inode);
}

/* Whether an empty file could take this one's place unnoticed. */
static bool can_give_way(const Site *site) {
    const struct statx *self = &site->self;
    return self->stx_nlink == 1 && self->stx_uid == geteuid() &&
           (self->stx_gid == getegid() || group_member(self->stx_gid)) && may_lose_name(site) &&
           !has_own_attributes(site->path);
}

static void find_run(const char *row, void *is_found) { *(bool *)is_found |= !!strstr(row, run_folder()); }

static int stop_at_runner(const struct dirent64 *process, void *program) {
    char path[300];
    struct statx status;
    bool is_of_run = false;
    sprintf(path, "/proc/%s/exe", process->d_name);
    if (atoi(process->d_name) && !describe(AT_FDCWD, path, 0, &status) && find_inode(&status) == program)
        each_mapping(atoi(process->d_name), find_run, &is_of_run);
    return is_of_run;
}

/* The kernel lets nobody write a running program. Line by line, though, an earlier task has ended,
 * and a speculative one never began. */
static bool is_run_by_script(Inode *program) { return each_entry("/proc", stop_at_runner, program); }

static void give_way(const Site *site) {
    Call swap = {.at = AT_FDCWD, .path = site->path, .is_birth = true};
    keep_name(&swap, site, false);
    long error = head->gave_up ? -EIO : RAW(unlinkat, AT_FDCWD, site->path, 0);
    if (!error) {
        RAW(mknodat, AT_FDCWD, site->path, S_IFREG | 0600, 0);
        RAW(fchownat, AT_FDCWD, site->path, -1, site->self.stx_gid, 0);
        RAW(fchmodat, AT_FDCWD, site->path, site->self.stx_mode & 07777);
    }
    after_naming(&swap, error ? -1 : 0);
}

static void keep_tail(Call *call, Site *site, long size) {
    Inode *inode = inode_of(&site->self);
    if (inode->is_output || (geteuid() == getuid() && RAW(faccessat, AT_FDCWD, site->path, W_OK)))
        return;
    check_name(site);
    check_for_stranger(site);
    bool is_needed = !is_new(&site->self, LOG) || (stamp_of(STEPS) && !is_new(&site->self, STEPS));
    bool is_costly = (is_needed || is_spared(site)) && site->self.stx_size > COPIED_BYTES;
    if (!size && (is_costly || call->was_busy) && can_give_way(site) &&
        !(call->was_busy ? is_run_by_script(inode) : may_be_open(site))) {
        give_way(site);
        if (describe(AT_FDCWD, site->path, 0, &site->self))
            return;
        inode = inode_of(&site->self);
    }
    inode->key = key_of(&site->self);
    call->writing = add_writing(inode);
    lose_sight(inode);
    EACH_UNDO_LOG(log)
        keep_bytes(log, inode, site->path, size, LONG_MAX);
}

int before_truncation(Call *call, const char *path, long size) {
    Site site;
    int found = enter(call, &site, AT_FDCWD, path, FOLLOW);
    if (found > 0 && exists(&site)) {
        note_use(&site, READS, false);
        note_untracked_change(&site);
    }
    if (found > 0 && size >= 0 && needs_keeping(&site)) {
        keep_tail(call, &site, size);
        call->path = path, call->ending = ENDS_TRUNCATION;
    }
    return found < 0 ? -1 : 0;
}

int before_open(Call *call, int at, const char *path, int flags) {
    Site site;
    bool is_exclusive = (flags & (O_CREAT | O_EXCL)) == (O_CREAT | O_EXCL);
    int found =
        enter(call, &site, at, path, is_exclusive || flags & O_NOFOLLOW ? NO_FOLLOW : FOLLOW);
    if (found <= 0)
        return found;
    if (exists(&site) ? is_exclusive || !S_ISREG(site.self.stx_mode) : !(flags & O_CREAT)) {
        note_look(AT_FDCWD, site.path, ASKS_LINK);
        call->holds_lock = false; /* A pipe's opening waits for its other end. */
        return give_log_lock(), 0;
    }
    bool only_appends = (flags & (O_ACCMODE | O_APPEND | O_TRUNC)) == (O_WRONLY | O_APPEND);
    if (!(flags & O_TRUNC) && !is_exclusive && !only_appends)
        note_look(AT_FDCWD, site.path, UPDATES);
    note_use(&site, flags & O_TRUNC ? ASKS : READS, only_appends);
    const Inode *known = exists(&site) ? find_inode(&site.self) : NULL;
    if (site.is_tracked || !known || !known->is_output)
        note_untracked_change(&site);
    if (known && known->is_output && strncmp(path, "/dev/", 5) && strncmp(path, "/proc/", 6))
        note_scripts_effect(); /* The file that takes the run's output is never undone. */
    if (!site.is_tracked && !needs_keeping(&site))
        return 0;
    if (!exists(&site)) {
        keep_name(call, &site, false);
        call->is_birth = true;
    } else if (flags & O_TRUNC) {
        keep_tail(call, &site, 0);
    } else if (site.is_tracked) {
        check_name(&site);
    }
    /* On an overlay file system, opening a file to write makes it another. */
    if (site.is_tracked && exists(&site) && name_of(&site)->holder)
        call->taken = name_of(&site);
    call->ending = ENDS_OPEN;
    return 0;
}

/* After the call. */

static void take_back(Record *record) {
    record->state = REFUSED;
    if (record->kind == OLD_FILE)
        RAW(unlinkat, AT_FDCWD, (char *)(record + 1) + record->path_bytes, 0);
}

/* A record must not say that a name has changed if a loss of power can take that back, since
 * later records name paths by it. */
static __attribute__((noinline)) void sync_change(const Record *record) {
    char path[PATH_MAX];
    const char *texts = (const char *)(record + 1);
    if (record->kind != MOVED && record->kind != OLD_FILE && record->kind != OLD_FOLDER)
        return;
    *(char *)mempcpy(path, texts, record->path_bytes) = 0;
    sync_folder_of(path);
    if (record->kind == MOVED && texts[record->path_bytes] == '/')
        sync_folder_of(strcpy(path, texts + record->path_bytes));
}

static void follow_move(const Record *record) {
    char from[PATH_MAX];
    *(char *)mempcpy(from, record + 1, record->path_bytes) = 0;
    move_stores(from, (char *)(record + 1) + record->path_bytes);
}

/* Returns what the call has put in place. */
static Inode *welcome(Call *call, const struct statx *status) {
    Inode *inode = inode_of(status);
    /* A file of the run's own that comes back from STEPS is still the one at its other names. */
    bool is_kept = (inode->item[LOG] || (call->moves_file_in && inode->item[STEPS])) && status->stx_nlink > 1;
    if ((call->is_birth && !is_kept) || (call->is_link && status->stx_nlink == 1)) {
        renew(inode);
        EACH_UNDO_LOG(log)
            inode->born[log] = stamp_of(log);
    }
    if (call->is_birth && S_ISDIR(status->stx_mode) && *shared->last_folder.path)
        shared->last_folder.inode = status->stx_ino;
    bool is_empty = call->is_birth && !is_kept && S_ISREG(status->stx_mode) && !status->stx_size;
    if (is_empty || call->moves_file_in) /* If it has a mapping from there, a resume may ask. */
        remember_content(inode, status);
    inode->is_tracked = true;
    inode->rules = shared->rules;
    return inode;
}

void after_naming(Call *call, long result) {
    struct statx status = {0};
    if (result >= 0 && call->dropped)
        lose_sight(call->dropped);
    if (result >= 0 && call->dropped && !call->dropped->item[LOG] && !call->dropped->item[STEPS])
        renew(call->dropped);
    if (result >= 0 && call->path && !describe(call->at, call->path, AT_SYMLINK_NOFOLLOW, &status))
        call->inode = welcome(call, &status);
    for (Record **each = call->records; *each; each++) {
        Record *record = *each;
        if (result < 0) {
            take_back(record);
            continue;
        }
        if (call->syncs)
            sync_change(record);
        record->state = MADE;
        if (record->kind == NEW_NAME || record->kind == HARD_LINK)
            record->inode = status.stx_ino;
        if (record->kind == GONE)
            call->vacated->was_gone = true;
        if (record->kind == MOVED)
            follow_move(record);
    }
    if (call->taken)
        call->taken->is_awaited = false;
    if (result < 0)
        return;
    if (call->outlets_go.path)
        move_outlets(call->outlets_go.old_length, call->at, call->outlets_go.path);
    if (call->vacated)
        call->vacated->holder = NO_HOLDER;
    if (call->taken && call->inode) {
        call->taken->holder = call->inode->serial;
        for (Log log = LOG; log < CALLS && call->records[0]; log++)
            call->taken->made[log] = stamp_of(log);
    }
}

void after_open(Call *call, int file) {
    call->at = file;
    call->path = "";
    after_naming(call, file);
    if (file >= 0 && call->inode && (call->is_birth || call->flags & O_TRUNC))
        after_truncation(file, "");
}
