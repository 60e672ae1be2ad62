/* Observing calls that change a file's bytes, and telling the job's changes from other people's. */
#include "view.h"

#include "observer.h"

#include <linux/fs.h>
#include <sys/mman.h>
#include <sys/uio.h>

/* A mapping can change any of its bytes, and a script may make one between each two calls. */
enum { UNSEEN_STEP_BYTES = 1 << 26, TAIL_BYTES = 32, MOST_SUMMED_BYTES = 1 << 24 };

/* A file as it was at a stamp. */
typedef struct {
    long stamp, size, item;
} Size;

/* The job's appends to a file. */
typedef struct {
    long record; /* An offset in LOG, or -1 if some were not seen. */
    int tail_bytes;
    char tail[TAIL_BYTES]; /* The end of the last one. */
} Appends;

static long sum(long start, long size) { return size < 0 || size > LONG_MAX - start ? LONG_MAX : start + size; }

/* Where a record is to say that a file is. One that has lost its name is found as an item. */
static bool find_file(Site *site, Log log, const Inode *inode, const char *source) {
    char item[PATH_MAX];
    bool is_named = !find_site(site, AT_FDCWD, source, FOLLOW) && site->self.stx_mode &&
                    find_inode(&site->self) == inode;
    if (inode->item[log] && !(is_named && site->is_tracked))
        return !find_site(site, AT_FDCWD, item_path(item, inode->item[log]), NO_FOLLOW) && site->self.stx_mode;
    return is_named;
}

static __attribute__((noinline)) bool keep_size(Log log, Size *size, Inode *inode, const char *source) {
    Site site;
    char item[PATH_MAX];
    if (!find_file(&site, log, inode, source))
        return false;
    *size = (Size){0, site.self.stx_size, new_item(&site)};
    mind_folder(log, &site);
    add_record(log, OLD_SIZE, site.path,
               (Facts){site.self.stx_ino, size->size, nanoseconds_of(site.self.stx_mtime), 0, item_path(item, size->item)});
    size->stamp = stamp_of(log);
    name_of(&site)->holder = site.is_tracked ? inode->serial : 0;
    return true;
}

static long *stamp_of_block(Log log, const Inode *inode, long at) {
    return SLOT(long, BLOCK, inode->serial, log, at);
}

/* Keeps a file's size, and what the log lacks of these bytes. `source` is any path to it. */
void keep_bytes(Log log, Inode *inode, const char *source, long start, long end) {
    long stamp = stamp_of(log), length = head->length;
    if (inode->born[log] == stamp)
        return;
    Size *size = SLOT(Size, SIZE, inode->serial, log);
    if (size->stamp != stamp && !keep_size(log, size, inode, source))
        return;
    end = end < size->size ? end : size->size;
    for (long at = start / BLOCK_BYTES * BLOCK_BYTES, stop; start < end && at < end; at = stop + BLOCK_BYTES) {
        for (stop = at; stop < end && *stamp_of_block(log, inode, stop) != stamp;)
            stop += BLOCK_BYTES;
        if (stop > at && (head->gave_up || !keep_range(log, source, size->item, at, stop < size->size ? stop : size->size)))
            return;
        if (stop > at && log == LOG)
            sync_log(); /* Before any process can take them for kept. */
        for (; at < stop; at += BLOCK_BYTES)
            *stamp_of_block(log, inode, at) = stamp;
    }
    if (head->length != length)
        sync_log();
}

/* Before a change after which the job's appends cannot be told from the file's size. */
void lose_sight(Inode *inode) {
    Appends *appends = find_slot((Key){APPENDS, inode->serial});
    Record *rows = appends && appends->record > 0 ? record_at(appends->record) : NULL;
    if (rows)
        rows->a = appends->record = -1;
    inode->is_known = false;
    inode->is_dirty = true;
}

/* The job leaves a file like this. Any change that is not seen from now on is a stranger's. */
void remember_content(Inode *inode, const struct statx *status) {
    inode->size = status->stx_size;
    inode->time = nanoseconds_of(status->stx_mtime);
    if (inode->outlets)
        remember_unmapped(inode);
    inode->is_known = !inode->writers; /* Their bytes may be yet to come. */
    inode->is_dirty = false;
}

bool is_changed(const Inode *inode, const struct statx *status) {
    if (inode->is_doubted || !inode->is_known || inode->writers)
        return inode->is_doubted;
    if (inode->size != (long)status->stx_size)
        return true;
    if (inode->outlets)
        return status->stx_nlink && has_other_unmapped(inode);
    return inode->time && inode->time != nanoseconds_of(status->stx_mtime);
}

/* Than the job left in it. */
bool has_other_content(const Site *site) {
    const Inode *inode = S_ISREG(site->self.stx_mode) ? find_inode(&site->self) : NULL;
    return inode && is_changed(inode, &site->self);
}

/* Before the job changes a file again. */
void check_for_stranger(const Site *site) {
    if (!has_other_content(site))
        return;
    Inode *inode = find_inode(&site->self);
    add_record(LOG, THEIR_CHANGE, site->path, (Facts){site->self.stx_ino, .a = inode->born[LOG]});
    inode->is_known = inode->is_doubted = false;
    sync_log();
}

static __attribute__((noinline)) void check_descriptor(int file) {
    Site site;
    if (!find_site(&site, file, NULL, NO_FOLLOW))
        check_for_stranger(&site);
}

/* Files that were opened before the run, or by another path, are met here for the first time. */
static __attribute__((noinline)) Inode *adopt(int file, const struct statx *status) {
    Site site;
    if (find_site(&site, file, NULL, NO_FOLLOW))
        return find_inode(status);
    Inode *inode = inode_of(status);
    inode->is_tracked = site.is_tracked;
    inode->rules = shared->rules;
    return inode;
}

/* Returns the file, with the lock, if a change through this descriptor is the log's concern. */
static Inode *enter(int file, int *flags) {
    struct statx status;
    if (file < 0 || describe(file, "", AT_STATX_DONT_SYNC, &status) || !S_ISREG(status.stx_mode) ||
        !take_log_lock())
        return NULL;
    Inode *inode = find_inode(&status);
    if (status.stx_nlink && (!inode || inode->rules != shared->rules))
        inode = adopt(file, &status);
    if (inode && (inode->is_tracked || inode->item[LOG]) && !inode->is_output) {
        inode->key = key_of(&status);
        *flags = subject ? *flags : RAW(fcntl, file, F_GETFL);
        if (*flags & O_ACCMODE)
            return inode;
    }
    give_log_lock();
    return NULL;
}

static void keep_in_all(Inode *inode, int file, long start, long end) {
    char link[64];
    bool is_needed = false;
    EACH_UNDO_LOG(log)
        is_needed |= inode->born[log] != stamp_of(log);
    if (!is_needed)
        return;
    descriptor_link(file, link);
    EACH_UNDO_LOG(log)
        keep_bytes(log, inode, link, start, end);
}

static bool is_settled(const Inode *inode, const struct statx *status) {
    return !inode->writers && !(inode->is_known && inode->size != (long)status->stx_size);
}

/* Of a file that is still open. NFS flushes it for this, since its server gives the time. */
static void remember_so_far(int file) {
    struct statx status;
    Inode *inode = describe(file, "", 0, &status) ? NULL : find_inode(&status);
    if (!inode || inode->is_output || !is_settled(inode, &status))
        return;
    remember_content(inode, &status);
}

/* Appends. */

typedef struct {
    const char *path;
    const Appends *appends;
    long end;
} Tail;

static long has_same_tail(void *context) {
    const Tail *tail = context;
    char found[TAIL_BYTES];
    int size = tail->appends->tail_bytes, file = RAW(openat, AT_FDCWD, tail->path, O_RDONLY | O_CLOEXEC);
    long length = RAW(pread64, file, found, size, tail->end - size);
    RAW(close, file);
    return length < 0 || !memcmp(found, tail->appends->tail, size);
}

/* Whether a stranger has left the job's last append where it was, and added more. */
bool has_only_grown(const Inode *inode, const char *path, long size) {
    Tail tail = {path, find_slot((Key){APPENDS, inode->serial}), inode->size};
    return !inode->is_doubted && size > inode->size && tail.appends && tail.appends->record >= 0 && apart(has_same_tail, &tail) > 0;
}

/* Adds to the checksum of the job's bytes in a file. */
static void add_to_rows(Record *rows, const void *data, long size) {
    enum { PRIME = 65521, RUN = 1 << 20 };
    uint64_t low = rows->b & 0xffff, high = rows->b >> 16;
    long count = rows->c;
    if (count < 0)
        return;
    for (long at = 0; at < size; low %= PRIME, high %= PRIME)
        for (long stop = at + RUN < size ? at + RUN : size; at < stop; at++)
            high += low += ((const unsigned char *)data)[at];
    rows->c = -1; /* This process may be killed. */
    __atomic_store_n(&rows->b, high << 16 | low, __ATOMIC_RELEASE);
    __atomic_store_n(&rows->c, count + size, __ATOMIC_RELEASE);
}

/* What the job wrote before its first append, such as a table's head. */
typedef struct {
    const char *path;
    Record *rows;
    long start, end;
} Opening;

static long add_opening(void *context) {
    Opening *opening = context;
    char block[4096];
    int file = RAW(openat, AT_FDCWD, opening->path, O_RDONLY | O_CLOEXEC);
    for (long size; opening->start < opening->end && (size = RAW(pread64, file, block, sizeof block, opening->start)) > 0;
         opening->start += size)
        add_to_rows(opening->rows, block, size < opening->end - opening->start ? size : opening->end - opening->start);
    return RAW(close, file);
}

static __attribute__((noinline)) void start_rows(Appends *appends, const Inode *inode, int file, long size) {
    Site site;
    if (find_site(&site, file, NULL, NO_FOLLOW))
        return;
    const Size *old = find_slot((Key){SIZE, inode->serial, LOG});
    long start = old ? old->size : 0;
    Record *rows = add_record(LOG, ROWS, site.path, (Facts){site.self.stx_ino, size});
    appends->record = offset_of(rows);
    if (size > start && size - start <= MOST_SUMMED_BYTES)
        apart(add_opening, &(Opening){site.path, rows, start, size});
    if (rows->c < size - start)
        rows->c = -1; /* If others add rows too, a resume asks. */
}

/* The lock is kept, so what the file gains besides this call's bytes is someone else's. */
static void before_append(Call *call, long size) {
    struct statx status;
    Inode *inode = call->inode;
    Appends *appends = SLOT(Appends, APPENDS, inode->serial);
    int mask = STATX_SIZE | STATX_INO | (inode->time ? STATX_MTIME : 0); /* NFS flushes for that. */
    RAW(statx, call->at, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, mask, &status);
    for (int waits = 0; waits < 100 && is_changed(inode, &status) && (long)status.stx_size == inode->size; waits++) {
        RAW(nanosleep, (&(struct timespec){0, 1000000}), NULL); /* Another's append sets the time first. */
        RAW(statx, call->at, "", AT_EMPTY_PATH, mask, &status);
    }
    long end = status.stx_size;
    if (is_changed(inode, &status)) {
        char link[64];
        descriptor_link(call->at, link);
        if (has_only_grown(inode, link, end))
            add_record(LOG, THEIR_ROWS, "", (Facts){status.stx_ino, inode->size, end});
        else
            check_descriptor(call->at);
    }
    keep_in_all(inode, call->at, 0, 0);
    if (!appends->record && !inode->writers)
        start_rows(appends, inode, call->at, end);
    Record *rows = appends->record > 0 ? record_at(appends->record) : NULL;
    if (rows)
        rows->a = sum(end, size);
    call->records[0] = rows;
    inode->size = end;
    call->writing = add_writing(inode);
    inode->is_known = false; /* This process may be killed. */
    call->ending = ENDS_APPEND;
}

static void after_append(Call *call, long written) {
    Inode *inode = call->inode;
    Record *rows = call->records[0];
    Appends *appends = SLOT(Appends, APPENDS, inode->serial);
    written = written < 0 ? 0 : written;
    long start = written ? RAW(lseek, call->at, 0, SEEK_CUR) - written : inode->size;
    if (rows && start > inode->size)
        add_record(LOG, THEIR_ROWS, "", (Facts){rows->inode, inode->size, start});
    inode->size = (start > inode->size ? start : inode->size) + written;
    inode->time = 0;
    inode->is_known = !inode->writers;
    inode->is_dirty = true;
    if (rows)
        rows->a = inode->size;
    const struct iovec whole = {(void *)call->data, written}, *part = call->data ? &whole : call->parts;
    for (long left = written; rows && left > 0; left -= part++->iov_len)
        add_to_rows(rows, part->iov_base, (long)part->iov_len < left ? (long)part->iov_len : left);
    appends->tail_bytes = !call->data ? 0 : written < TAIL_BYTES ? written : TAIL_BYTES;
    memcpy(appends->tail, call->data + written - appends->tail_bytes, appends->tail_bytes);
}

/* Writes that are not seen one by one. */

static __attribute__((noinline)) Outlet *go_blind(Inode *inode, const char *source, long address, long start, long size) {
    Site site;
    bool is_found = find_file(&site, LOG, inode, source);
    if (is_found)
        check_for_stranger(&site);
    else
        *site.path = 0, is_found = !describe(AT_FDCWD, source, 0, &site.self);
    lose_sight(inode);
    SLOT(Appends, APPENDS, inode->serial)->record = -1;
    Outlet *outlet = is_found ? add_outlet(&site, address, start, size) : NULL;
    if (is_found && !inode->writers) /* A store leaves the size as it is. */
        remember_content(inode, &site.self);
    return outlet;
}

static void keep_unseen(Inode *inode, const char *source, long start, long end, long steps_start) {
    struct statx status;
    if (stamp_of(LOG))
        keep_bytes(LOG, inode, source, start, end);
    if (!stamp_of(STEPS) || inode->born[STEPS] == stamp_of(STEPS) || describe(AT_FDCWD, source, 0, &status))
        return;
    if ((end < (long)status.stx_size ? end : (long)status.stx_size) - steps_start > UNSEEN_STEP_BYTES)
        give_up(STEPS, -EFBIG, "");
    else
        keep_bytes(STEPS, inode, source, steps_start, end);
}

static void expect_range(int file, int flags, long start, long size, bool may_go_back) {
    char link[64];
    Inode *inode = enter(file, &flags);
    if (!inode)
        return;
    if (!inode->is_known)
        remember_so_far(file);
    descriptor_link(file, link);
    if (flags & O_APPEND)
        keep_unseen(inode, link, 0, 0, 0);
    else
        keep_unseen(inode, link, start, sum(start, size), may_go_back ? start : RAW(lseek, file, 0, SEEK_CUR));
    give_log_lock();
}

void expect_unseen_range(int file, long start, long size) { expect_range(file, 0, start, size, true); }

void expect_any_writes(int file, int flags) { expect_range(file, flags, 0, LONG_MAX, true); }

/* For a stream. NumPy makes one for each array that it writes, and STEPS must not get the whole
 * file each time. So it takes one that only writes to stay behind its present place. */
void expect_unseen_writes(int file, bool may_go_back) {
    int error = errno;
    if (is_observed())
        expect_range(file, 0, 0, LONG_MAX, may_go_back);
    errno = error;
}

/* Returns the item that keeps a file which has lost its name. */
static const char *item_with_inode(long number) {
    const char *item = NULL;
    for (long at = HEAD_BYTES; at < HEAD_BYTES + head->length;) {
        const Record *record = record_at(at);
        if (!record)
            break;
        if (record->kind == OLD_FILE && record->inode == number && record->state != REFUSED)
            item = (char *)(record + 1) + record->path_bytes;
        at += record->size;
    }
    return item;
}

/* For a mapping whose descriptor is not at hand. `number` is that of its inode. */
void expect_mapped_writes(const char *path, long number, long address, long start, long size) {
    Site site;
    if (!take_log_lock())
        return;
    bool is_named = !find_site(&site, AT_FDCWD, path, FOLLOW) && site.self.stx_mode;
    bool is_kept = !is_named && record_at(HEAD_BYTES + head->length) &&
                   (path = item_with_inode(number)) && !find_site(&site, AT_FDCWD, path, FOLLOW);
    if ((is_named ? site.is_tracked : is_kept) && S_ISREG(site.self.stx_mode)) {
        go_blind(inode_of(&site.self), site.path, address, start, size);
        keep_unseen(inode_of(&site.self), site.path, start, sum(start, size), start);
    }
    give_log_lock();
}

/* Other writes. */

static long size_of_call(const FileCall *kind, const long with[6]) {
    if (kind->action != WRITES_PARTS)
        return with[kind->size];
    long size = 0;
    for (int at = 0; with[1] && at < (int)with[kind->size] && at < IOV_MAX; at++)
        size = sum(size, ((struct iovec *)with[1])[at].iov_len);
    return size;
}

/* -1 is the descriptor's own. */
static long offset_of_call(const FileCall *kind, const long with[6]) {
    long given = with[kind->offset];
    return !kind->offset ? -1 : kind->action != COPIES ? given : given ? *(long *)given : -1;
}

static void before_change(Inode *inode, int file) {
    struct statx status;
    if (inode->is_known && !describe(file, "", AT_STATX_FORCE_SYNC, &status) && is_changed(inode, &status))
        check_descriptor(file);
    lose_sight(inode);
}

void before_expected_write(Call *call, int file) {
    int flags = O_RDWR;
    if (!(call->inode = enter(call->at = file, &flags)))
        return;
    call->writing = add_writing(call->inode);
    before_change(call->inode, file);
    SLOT(Appends, APPENDS, call->inode->serial)->record = -1;
    __atomic_add_fetch(&call->inode->writers, 1, __ATOMIC_ACQ_REL);
    call->ending = ENDS_WRITE;
    give_log_lock();
}

int before_write(Call *call, const FileCall *kind, const long with[6]) {
    int flags = O_RDWR;
    if (kind->action == MAPS && !(with[2] & PROT_WRITE && with[3] & MAP_SHARED && !(with[3] & MAP_ANONYMOUS)))
        return 0;
    note_write(with[kind->file]);
    Inode *inode = enter(call->at = with[kind->file], &flags);
    if (!inode)
        return 0;
    call->holds_lock = call->is_tracked = true;
    if (head->fenced)
        return fail(EROFS);
    call->inode = inode;
    long start = offset_of_call(kind, with), size = size_of_call(kind, with);
    if (kind->action == MAPS) {
        char link[64];
        descriptor_link(call->at, link);
        call->outlet = go_blind(inode, link, -1, start, size), call->ending = ENDS_MAPPING;
        return keep_unseen(inode, link, start, sum(start, size), start), 0;
    }
    if (kind->number == SYS_pwritev2 && with[kind->offset + 1] & RWF_APPEND)
        flags |= O_APPEND;
    if (flags & O_APPEND && kind->action <= WRITES_PARTS && start < 0) {
        call->data = kind->action == WRITES ? (char *)with[1] : NULL;
        call->parts = (struct iovec *)with[1];
        return before_append(call, size), 0;
    }
    call->writing = add_writing(inode);
    before_change(inode, call->at);
    if (kind->action == TRUNCATES || (kind->action == ALLOCATES && with[1] & (FALLOC_FL_COLLAPSE_RANGE | FALLOC_FL_INSERT_RANGE)))
        size = LONG_MAX;
    else if (kind->action == ALLOCATES ? !(with[1] & ~FALLOC_FL_KEEP_SIZE) : flags & O_APPEND)
        size = 0;
    bool has_own_offset = start < 0;
    if (inode->born[LOG] != stamp_of(LOG) || (stamp_of(STEPS) && inode->born[STEPS] != stamp_of(STEPS))) {
        start = start < 0 ? RAW(lseek, call->at, 0, SEEK_CUR) : start;
        keep_in_all(inode, call->at, start, sum(start, size));
    }
    __atomic_add_fetch(&inode->writers, 1, __ATOMIC_ACQ_REL);
    call->ending = ENDS_WRITE;
    const Size *old = has_own_offset ? find_slot((Key){SIZE, inode->serial, LOG}) : NULL;
    if (old && start < old->size) /* Another process may share the descriptor, and move it on. */
        return 0;
    call->holds_lock = false;
    give_log_lock();
    return 0;
}

/* A reflink is a write. With no length, it reaches as far as its source does. */
int before_cloning(Call *call, const long with[6]) {
    struct file_clone_range range = {0};
    if ((unsigned)with[1] == FICLONERANGE && with[2])
        range = *(struct file_clone_range *)with[2];
    else if ((unsigned)with[1] != FICLONE)
        return 0;
    long size = range.src_length ? (long)range.src_length : LONG_MAX;
    return before_write(call, find_file_call(SYS_pwrite64), (long[6]){with[0], 0, size, range.dest_offset});
}

/* Or after an opening that leaves the file empty. */
void after_truncation(int at, const char *path) {
    struct statx status;
    if (!*path)
        return remember_so_far(at);
    Inode *inode = describe(at, path, 0, &status) ? NULL : find_inode(&status);
    if (inode && !inode->is_known && !inode->is_output && is_settled(inode, &status))
        remember_content(inode, &status);
}

void after_write(Call *call, long result) {
    bool is_logged = take_log_lock();
    if (call->ending == ENDS_APPEND)
        after_append(call, result);
    else
        __atomic_sub_fetch(&call->inode->writers, 1, __ATOMIC_ACQ_REL);
    if (is_logged) {
        remember_so_far(call->at);
        if (call->writing)
            call->writing->process = 0;
        give_log_lock();
    }
}

/* Remembers how the job leaves a file that it has written. */
void before_close(int file) {
    int flags = 0;
    struct statx status;
    Inode *inode = enter(file, &flags);
    if (!inode)
        return;
    if (inode->is_dirty && !describe(file, "", 0, &status) && is_settled(inode, &status) && !is_changed(inode, &status))
        remember_content(inode, &status);
    give_log_lock();
}
