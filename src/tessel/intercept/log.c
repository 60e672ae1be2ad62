/* A run's logs, and its table of what they already have, in files that all its processes map.
 *
 * A file is filled with zeros before it is used, so a full disk is an error and not a signal. As it
 * grows it is mapped again, and the earlier mappings stay, so that no pointer goes stale.
 */
#include "view.h"

#include "observer.h"

#include <linux/futex.h>
#include <pthread.h>
#include <signal.h>
#include <sys/file.h>
#include <sys/mman.h>

enum { TABLE = LOGS, FILES, BUCKETS = 1 << 16, MAX_MAPPINGS = 128, ROOM_SECONDS = 30 };

typedef struct {
    pthread_mutex_t lock;
    char boot[40]; /* The lock and the pages mean nothing on another machine. */
    long used, room[FILES];
    Shared shared;
    uint32_t chains[BUCKETS]; /* Offsets, in eights of bytes. */
} Table;

typedef struct {
    Key key;
    uint64_t next;
    char value[];
} Slot;

typedef struct {
    char *start;
    long bytes;
} Mapping;

static const char *const file_names[FILES] = {"log", "steps", "calls", "table"};
static const char zeros[1 << 16];

Head *head;
Shared *shared;
long own_call;
THREADS_OWN long own_mark = -1;

static Table *table;
static Mapping newest[FILES], mappings[MAX_MAPPINGS];
static int mapping_count;
static bool is_onlooker;
static bool is_sealed; /* The log has been cut to size, so a write past its end would be SIGBUS. */
static THREADS_OWN struct {
    int depth;
    Table *table;
    uint64_t signals;
} held;

const char *run_folder(void) { return shared->store[0]; }

static int open_in(const char *run, const char *name, int flags) {
    char path[PATH_MAX + 32];
    snprintf(path, sizeof path, "%s/%s", run, name);
    return RAW(openat, AT_FDCWD, path, flags | O_RDWR | O_CLOEXEC, 0600);
}

/* Closes the file. */
static long map(int file, long bytes) {
    if (file < 0)
        return file;
    long start = mapping_count == MAX_MAPPINGS
                     ? -ENOMEM
                     : RAW(mmap, 0, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    RAW(close, file);
    if (start >= 0)
        mappings[mapping_count++] = (Mapping){(char *)start, bytes};
    return start;
}

/* Returns a descriptor whose lock shows that a process of the run, or of a call, is alive. */
int hold_file(const char *name, long number) {
    char numbered[64];
    sprintf(numbered, number ? "%s-%ld" : "%s", name, number);
    int file = open_in(run_folder(), numbered, O_CREAT);
    RAW(flock, file, LOCK_SH | LOCK_NB);
    return file;
}

static long fill(const char *run, int index, long start, long end) {
    int file = open_in(run, file_names[index], 0);
    long done = file;
    for (; done >= 0 && start < end; start += done)
        done = RAW(pwrite64, file, zeros,
                   end - start < (long)sizeof zeros ? end - start : (long)sizeof zeros, start);
    long closed = file < 0 ? 0 : RAW(close, file); /* NFS reports a full disk here. */
    return done < 0 ? done : closed;
}

/* Makes the first `bytes` of a file usable. */
static long reach(int index, long bytes) {
    long *room = &table->room[index], error = 0;
    if (bytes > *room) {
        long more = bytes + sizeof zeros + (bytes < 1 << 24 ? bytes / 4 : 1 << 22);
        for (int tries = 0; (error = fill(run_folder(), index, *room, more)) && index != STEPS &&
                            make_room(error, &tries);) {}
        if (error)
            return error;
        *room = more;
    }
    if (bytes > newest[index].bytes) {
        long start = map(open_in(run_folder(), file_names[index], 0), 4 * *room);
        if (start < 0)
            return start;
        newest[index] = (Mapping){(char *)start, 4 * *room};
    }
    return 0;
}

static void read_boot(char boot[40]) {
    int file = RAW(openat, AT_FDCWD, "/proc/sys/kernel/random/boot_id", O_RDONLY | O_CLOEXEC);
    memset(boot, 0, 40);
    RAW(read, file, boot, 39);
    RAW(close, file);
}

static void set_up(Table *new, const char *run) {
    pthread_mutexattr_t kind;
    pthread_mutexattr_init(&kind);
    pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
    pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
    pthread_mutex_init(&new->lock, &kind);
    read_boot(new->boot);
    new->used = new->room[TABLE] = sizeof *new;
    new->room[LOG] = new->room[STEPS] = new->room[CALLS] = HEAD_BYTES;
    new->shared.user = geteuid();
    new->shared.stores = 1;
    strcpy(new->shared.store[0], run);
}

/* The files are there, and the logs have their heads. Returns 0 or -errno. */
int open_logs(const char *run, Role role) {
    char boot[40];
    long error = strlen(run) > PATH_MAX - 64 ? -ENAMETOOLONG
                 : role == FIRST             ? fill(run, TABLE, 0, sizeof *table)
                                             : 0;
    long its_table = error ? error : map(open_in(run, file_names[TABLE], 0), sizeof *table);
    long its_head = its_table < 0 ? its_table : map(open_in(run, file_names[LOG], 0), HEAD_BYTES);
    if (its_head < 0)
        return its_head;
    if (role == FIRST)
        set_up((Table *)its_table, run);
    read_boot(boot);
    if (((Head *)its_head)->format != FORMAT || strcmp(boot, ((Table *)its_table)->boot))
        return -EPROTO;
    table = (Table *)its_table;
    is_onlooker = role == ONLOOKER;
    is_sealed = false;
    shared = &table->shared;
    /* A mapping keeps its file's lock, and follows a fork. */
    if ((role != ONLOOKER && (error = map(hold_file("alive", 0), 1)) < 0) ||
        (own_call && (error = map(hold_file("call", own_call), 1)) < 0))
        return error;
    head = (Head *)its_head;
    return 0;
}

/* While it is held, the library's own calls are not observed. */
static void lock_table(void) {
    RAW(rt_sigprocmask, SIG_SETMASK, &(uint64_t){-1}, &held.signals, sizeof held.signals);
    held.table = table;
    log_pauses++;
    /* On a full disk, the kernel may not have been able to mark it. */
    int *word = &held.table->lock.__data.__lock, found = *word, owner = found & FUTEX_TID_MASK;
    if (is_onlooker && owner && RAW(kill, owner, 0) == -ESRCH && RAW(kill, shared->script, 0) == -ESRCH)
        __sync_bool_compare_and_swap(word, found, (found & FUTEX_WAITERS) | FUTEX_OWNER_DIED);
    if (pthread_mutex_lock(&held.table->lock) == EOWNERDEAD)
        pthread_mutex_consistent(&held.table->lock);
}

/* Other threads may be in the middle of a call, so blank memory takes each mapping's place. They
 * may be waiting for the lock, so the first mapping stays until the next time. */
void close_logs(void) {
    static const Head ended = {.finished = 1};
    static Mapping last_table;
    if (!head || head == &ended) {
        mapping_count = 0;
        return;
    }
    lock_table();
    held.depth++;
    head = (Head *)&ended;
    Mapping own_table = mappings[0];
    mappings[0] = last_table;
    last_table = own_table;
    for (Mapping *each = mappings; each < mappings + mapping_count; each++)
        if (each->start)
            RAW(mmap, each->start, each->bytes, PROT_READ | PROT_WRITE,
                MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_NORESERVE, -1, 0);
    mapping_count = 0;
    memset(newest, 0, sizeof newest);
    give_log_lock();
}

/* For a process whose threads have all gone. */
void unmap_logs(void) {
    for (Mapping *each = mappings; each < mappings + mapping_count; each++)
        RAW(munmap, each->start, each->bytes);
}

bool take_log_lock(void) {
    if (!head || head->finished)
        return false;
    if (!held.depth)
        lock_table();
    held.depth++;
    if (held.table == table && !head->finished && !head->gave_up) {
        long error = reach(TABLE, table->used);
        if (!error)
            return true;
        give_up(LOG, error, run_folder());
    }
    give_log_lock();
    return false;
}

void give_log_lock(void) {
    if (--held.depth)
        return;
    pthread_mutex_unlock(&held.table->lock);
    log_pauses--;
    RAW(rt_sigprocmask, SIG_SETMASK, &held.signals, NULL, sizeof held.signals);
}

/* Ends the run with its log whole. An error would not do, since the script could catch that.
 * Returns if no later run could use the log. See `undo.room`. */
static __attribute__((noinline)) void stop_for_room(void) {
    char text[2 * PATH_MAX], path[PATH_MAX + 32];
    int file = open_in(run_folder(), "if-full", 0);
    long size = RAW(read, file, text, sizeof text);
    RAW(close, file);
    if (file == -ENOENT && !head->rehearser)
        return;
    bool ends_script = !is_onlooker && !head->fenced && shared->script != RAW(getpid);
    head->fenced |= !is_onlooker;
    strcpy(stpcpy(path, run_folder()), "/spare");
    RAW(unlinkat, AT_FDCWD, path, 0);
    if (!is_onlooker)
        end_if_rehearsal();
    sprintf(path, "/proc/%ld/fd/2", (long)shared->script);
    file = ends_script ? RAW(openat, AT_FDCWD, path, O_WRONLY | O_APPEND | O_NONBLOCK) : -1;
    RAW(write, file < 0 ? STDERR_FILENO : file, text, size < 0 ? 0 : size);
    if (ends_script)
        RAW(kill, shared->script, SIGKILL);
    if (subject)
        RAW(kill, subject, SIGKILL);
    RAW(exit_group, 1);
}

static bool is_lack_of_room(long error) { return error == -ENOSPC || error == -EDQUOT; }

/* After an error: if the disk is full, has the watcher free what it can. Returns whether it did. */
bool make_room(long error, int *tries) {
    if (!is_lack_of_room(error) || head->gave_up || head->finished || ++*tries > 3)
        return false;
    long wanted = __atomic_add_fetch(&head->wants_room, 1, __ATOMIC_ACQ_REL);
    for (int waits = 0; waits < 100 * ROOM_SECONDS && !head->finished; waits++) {
        if (__atomic_load_n(&head->made_room, __ATOMIC_ACQUIRE) >= wanted) {
            if (head->is_full)
                stop_for_room();
            return true;
        }
        RAW(nanosleep, (&(struct timespec){0, 10000000}), NULL);
    }
    return false;
}

long stamp_of(Log log) {
    long mark = own_mark >= 0 ? own_mark : head->mark;
    return head->gave_up ? 0 : log == LOG ? 1 : mark ? mark + (shared->steps << 40) : 0;
}

static long mark_of(Log log) {
    return log == CALLS ? own_call : own_mark >= 0 ? own_mark : head->mark;
}

void give_up(Log log, long error, const char *path) {
    if (log == STEPS) {
        head->steps_lost = mark_of(log) > head->steps_lost ? mark_of(log) : head->steps_lost;
    } else if (!head->gave_up) {
        if (is_lack_of_room(error))
            stop_for_room();
        else if (!is_onlooker)
            end_if_rehearsal();
        strncpy(head->unkept, path, sizeof head->unkept - 1);
        head->gave_up = -error;
        if (RAW(msync, head, HEAD_BYTES, MS_SYNC) < 0) /* A later run would trust the log. */
            head->fenced = 1;
    }
}

/* Before the first update in the job's folder, the marker goes there. See `undo.flags`. */
static __attribute__((noinline)) void place_marker(const char *path) {
    char own[PATH_MAX + 32], marker[PATH_MAX] = "";
    char *end = stpcpy(stpcpy(own, run_folder()), "/marker");
    strcpy(end, "-place");
    int file = strstr(path, STORE_NAME) ? -1 : RAW(openat, AT_FDCWD, own, O_RDONLY | O_CLOEXEC);
    if (file < 0)
        return;
    long size = RAW(read, file, marker, sizeof marker - 1);
    RAW(close, file);
    if (size <= 0 || strncmp(path, marker, strrchr(marker, '/') + 1 - marker))
        return;
    *end = 0;
    file = RAW(openat, AT_FDCWD, own, O_RDONLY | O_CLOEXEC);
    RAW(fsync, file);
    RAW(close, file);
    if (!RAW(renameat2, AT_FDCWD, own, AT_FDCWD, marker, 0))
        sync_folder_of(marker);
    *end = '-';
    RAW(unlinkat, AT_FDCWD, own, 0);
}

static void begin_step(void) { shared->steps = (shared->steps + 1) % (1 << 23); }

/* The record's address never changes. If it could not be written, that is of a stand-in. */
Record *add_record(Log log, char kind, const char *path, Facts facts) {
    static Record unwritten;
    if (is_sealed)
        return &unwritten;
    if (log == LOG && (kind == OLD_SIZE || kind == OLD_FILE || kind == OLD_FOLDER || kind == ROWS ||
                       (kind == MOVED && !strstr(facts.other, STORE_NAME))))
        place_marker(path);
    if (log == LOG && (kind == THEIR_CHANGE || kind == THEIR_ROWS) && stamp_of(STEPS)) {
        begin_step(); /* So a stranger's bytes get a before-image of their own. */
        add_record(STEPS, kind, path, facts);
    }
    size_t path_bytes = strlen(path), other_bytes = facts.other ? strlen(facts.other) : 0;
    uint32_t size = (sizeof(Record) + path_bytes + other_bytes + 1 + sizeof size + 7) & ~7;
    long error = head->gave_up ? -head->gave_up : reach(log, HEAD_BYTES);
    long length = error ? 0 : ((Head *)newest[log].start)->length;
    if (error || (error = reach(log, HEAD_BYTES + length + size))) {
        give_up(log, error, path);
        return &unwritten;
    }
    Record *record = memset(newest[log].start + HEAD_BYTES + length, 0, size);
    bool is_of_call = kind == NEW_NAME || kind == OLD_FILE || kind == OLD_FOLDER || kind == MOVED ||
                      kind == HARD_LINK || kind == GONE;
    *record = (Record){size,       kind,         is_of_call ? BEGUN : MADE,
                       path_bytes, mark_of(log), facts.inode,
                       facts.a,    facts.b,      facts.c};
    memcpy(mempcpy(record + 1, path, path_bytes), facts.other, other_bytes);
    memcpy((char *)record + size - sizeof size, &size, sizeof size);
    __atomic_store_n(&((Head *)newest[log].start)->length, length + size, __ATOMIC_RELEASE);
    return record;
}

/* Of the record that LOG has just been given, or 0. */
long offset_of(const Record *record) {
    return head->gave_up || is_sealed ? 0 : (char *)record - newest[LOG].start;
}

Record *record_at(long offset) {
    long error = reach(LOG, offset + sizeof(Record));
    if (error)
        give_up(LOG, error, run_folder());
    return error || !offset ? NULL : (Record *)(newest[LOG].start + offset);
}

int sync_log(void) {
    long length = head->length, error = 0;
    if (head->synced < length && !head->skips_sync && !(error = reach(LOG, HEAD_BYTES + length)))
        error = RAW(msync, newest[LOG].start, HEAD_BYTES + length, MS_SYNC);
    if (error)
        give_up(LOG, error, run_folder());
    else
        head->synced = length;
    return error;
}

uint64_t hash_text(const char *text) {
    uint64_t hash = 0xcbf29ce484222325;
    while (*text)
        hash = (hash ^ (unsigned char)*text++) * 0x100000001b3;
    return hash;
}

static uint32_t *chain_of(Key key) {
    const uint64_t odd = 0x9e3779b97f4a7c15;
    return &table->chains[((((key.topic * odd + key.a) * odd + key.b) * odd + key.c) * odd >> 32) %
                          BUCKETS];
}

void *find_slot(Key key) {
    for (uint64_t at = *chain_of(key); at;) {
        Slot *slot = (Slot *)(newest[TABLE].start + 8 * at);
        if (slot->key.topic == key.topic && slot->key.a == key.a && slot->key.b == key.b &&
            slot->key.c == key.c)
            return slot->value;
        at = slot->next;
    }
    return NULL;
}

void *slot_for(Key key, size_t bytes) {
    static long unkept[PATH_MAX / 4];
    void *found = find_slot(key);
    if (found)
        return found;
    long at = table->used, end = at + ((sizeof(Slot) + bytes + 7) & ~7);
    long error = end / 8 > UINT32_MAX ? -EFBIG : reach(TABLE, end);
    if (error) {
        give_up(LOG, error, run_folder());
        return memset(unkept, 0, bytes);
    }
    Slot *slot = (Slot *)(newest[TABLE].start + at);
    __atomic_store_n(&table->used, end, __ATOMIC_RELEASE);
    slot->key = key;
    slot->next = *chain_of(key);
    __atomic_store_n(chain_of(key), at / 8, __ATOMIC_RELEASE);
    return slot->value;
}

/* For `observer.py`. */
void tessel_log_expect_update(const char *path) {
    if (take_log_lock()) {
        place_marker(path);
        give_log_lock();
    }
}

void tessel_log_end_records(const char *run) {
    if (take_log_lock()) {
        is_sealed |= !strcmp(run, run_folder());
        give_log_lock();
    }
}

long tessel_log_next_step(void) {
    if (!take_log_lock())
        return 0;
    begin_step();
    long length = reach(STEPS, HEAD_BYTES) ? 0 : ((Head *)newest[STEPS].start)->length;
    give_log_lock();
    return length;
}
