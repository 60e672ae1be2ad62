/* The observer: what the script and its programs do to files is noted before it happens, so that
 * `tessel.undo` can take it back. It notes and saves, and decides nothing. `observer.py` drives it,
 * and `layout.py` has the same numbers and structures as this file.
 *
 *  1. A file is *new* to a log if it was made since that log's present mark. New files, and names
 *     in new folders, need no record. Every other change has one, written first.
 *  2. In LOG, a before-image and its record are on the disk before the change is made.
 *  3. One lock is held from the look at a name to the end of the call that changes it. So the logs
 *     have the order in which names changed.
 *  4. A record counts once the length covers it, so a process may be killed at any point.
 *  5. What cannot be kept is never skipped in silence: the head says so before the call goes on.
 *  6. The program finds no difference. No live file gets a second link, no descriptor stays open,
 *     and none of its files is opened and closed, which would drop its locks.
 *
 * Like the view's hooks, this may run after vfork and in signal handlers.
 */
#pragma once

#include <sys/socket.h>

enum { FORMAT = 1, HEAD_BYTES = 4096, BLOCK_BYTES = 1 << 16 };

/* LOG leads back to the run's start, and STEPS to any mark. CALLS has what programs used. */
typedef enum { LOG, STEPS, CALLS, LOGS } Log;
#define EACH_UNDO_LOG(log)                                                                         \
    for (Log log = LOG; log < CALLS; log++)                                                        \
        if (stamp_of(log))

/* The start of each log's file. Only LOG's uses more than the length. */
typedef struct {
    int64_t length;
    int64_t mark;       /* Of the script's changes. With 0, STEPS gets none. */
    int64_t gave_up;    /* An error's number. Nothing more is kept. */
    int64_t fenced;     /* A later run has the files, so changes fail. */
    int64_t wants_room; /* Counts the times that the disk was full. */
    int64_t made_room;  /* The watcher's answer: the same count. */
    int64_t steps_lost; /* The highest mark of a change that STEPS lacks. */
    int64_t skips_sync;
    int64_t synced; /* A length that is on the disk. */
    int64_t finished;
    int64_t format;
    int64_t notes_gone; /* Whether GONE is wanted. */
    int64_t open_calls; /* The latest, while any runs. CALLS then also gets the uses of call 0. */
    int64_t lease, haste; /* When those end, by the file system's clock. See `leases.c`. */
    int64_t rehearser; /* The script's process, if the run must do nothing that cannot be undone. */
    int64_t is_full;   /* The watcher's word: the store takes the room that the job needs. */
    int64_t keeps;     /* The next run may go on from the files, so outputs appear only when durable. */
    int64_t installed_changes; /* See `count_if_installed`. */
    _Alignas(1024) char unkept[HEAD_BYTES - 1024]; /* The path that made it give up. */
} Head;

/* A path, another text, zeros up to a multiple of 8, and the size again follow this. */
typedef struct {
    uint32_t size;
    char kind, state;
    uint16_t path_bytes;
    int64_t mark, inode, a, b, c; /* In CALLS, the mark is the call's number. */
} Record;

enum { BEGUN = '?', MADE = '+', REFUSED = '-' };

/* Kinds of record, with the meanings of a, b, c and the other text. */
enum {
    NEW_NAME = 'n',
    IN_FOLDER = 'i',    /* Its time. The folder's first new name is the path. */
    OLD_FILE = 'o',     /* Size, time, whether it is a copy; the item. It loses this name. */
    OLD_FOLDER = 'd',   /* It is removed. */
    MOVED = 'm',        /* Whether it is new; the target. */
    OLD_SIZE = 's',     /* Size, time; the item for its blocks. */
    OLD_BLOCKS = 'b',   /* Offset, length; the item, which has them at that offset. */
    ATTRIBUTES = 'p',   /* Mode, time, user << 32 | group; lines of NAME=HEX. */
    ROWS = 'r',         /* The end of the job's last append, or -1; the Adler-32, from 0, of its first
                         * `c` bytes there, if that is not -1. All are kept up to date. */
    THEIR_ROWS = 't',   /* Start, end. */
    THEIR_CHANGE = 'f', /* Whether the file is new, -, whether they removed or replaced it. */
    GONE = 'g',         /* Something new loses this name. */
    HARD_LINK = 'h',    /* The file's other name. */
    STORE = 'S',        /* A folder of items on another file system. */
    LOOK = 'l',      /* How; then size and time, or in CALLS a digest and whether it is exempt. */
    WROTE = 'w',     /* Whether it only appends, -, whether it is exempt. */
    STARTED = 'x',   /* A program. */
    LIBRARY = 'L',   /* One that was loaded. */
    UNSEEN = 'u',    /* The reason why the changes at a path, or by a program, are not known. */
    PRESENT = 'e',   /* It was only asked about, and was there. Third, its time. */
    OWN_LISTING = 'D', /* A new folder was listed. */
    NOT_UNDONE = 'U', /* It is untracked, and may be changed. */
    DECLARED_PATH = 'P', /* Whether the call updates it. */
    CONNECTED = 'c', /* Whether by a program, whether by a later thread; the program. */
};

typedef enum { ASKS = 'a', ASKS_LINK = 'k', READS = 'r', LISTS = 'l', UPDATES = 'w' } How;

typedef struct {
    long inode, a, b, c;
    const char *other;
} Facts;

typedef enum {
    INODE, NAME, SIZE, BLOCK, DESCRIBED, APPENDS, NOTE, LISTENER, RULE, COUNTER, SCANNED, DATE, OUTLET, WRITING
} Topic;
typedef struct {
    Topic topic;
    uint64_t a, b, c;
} Key;

/* What the table knows of a file or folder. A *stamp* stands for a log's mark. */
typedef struct {
    long serial;     /* Unlike an inode's number, it is never used again. */
    long born[2];    /* Stamps. */
    long item[2];    /* The link that keeps it, once it has lost a name. */
    long size, time; /* As the job left it, if `is_known`. A time of 0 is not known. */
    Key key;         /* Once it has been written through a descriptor. */
    long unmapped_sum, summed_bytes; /* See `outlets.c`. */
    int rules;       /* The count of rules by which `is_tracked` was decided. */
    int writers;     /* Calls under way. */
    int outlets;     /* With any, the job may write it unseen. See `outlets.c`. */
    bool is_tracked;
    bool is_output; /* The script's standard output or error. */
    bool is_known, is_dirty, was_mapped;
    bool was_cut;    /* A process died in a write to it. */
    bool is_doubted; /* A stranger may have changed it, and no record says so yet. */
    bool is_spared; /* It is a recorded call's output, and is kept if it loses its name. */
    bool is_moved_in; /* It is a folder from an untracked place, whose entries are all known. */
} Inode;

/* A name in a folder. */
typedef struct {
    long made[2]; /* Stamps. */
    long holder;  /* The serial that the job left there, NO_HOLDER, or 0. */
    bool was_gone;
    bool is_awaited; /* A call of the job's is making it, or was killed as it did. */
} Name;

enum { NO_HOLDER = -1 };

/* Where a path really leads. */
typedef struct {
    char path[PATH_MAX];
    struct statx self, folder; /* The first has no mode if nothing is there. */
    bool is_tracked;
} Site;

typedef struct Outlet Outlet;

/* A write that is under way. */
typedef struct {
    pid_t process; /* With 0, this place is free. */
    Key file;
    long serial;
} Writing;

/* A system call, from `begin_call` to `end_call`. */
typedef struct {
    int tries; /* With a full disk. */
    bool was_busy; /* The last try has failed, since the file is running as a program. */
    int flags; /* Of an opening. */
    struct {
        int at;
        const char *path;
    } wanted; /* What is missing, if the call says that something is. */
    bool holds_lock, is_tracked;
    enum {
        ENDS_SIMPLY, ENDS_OPEN, ENDS_NAMING, ENDS_WRITE, ENDS_APPEND, ENDS_CONNECTION, ENDS_DESCRIBING,
        ENDS_MAPPING, ENDS_TRUNCATION
    } ending;
    int at; /* The descriptor, or with `path` what the call leaves in place. */
    const char *path;
    bool is_birth, is_link;
    bool moves_file_in; /* From an untracked place. */
    bool syncs; /* It takes a name from something that is old to LOG. */
    bool is_hasty; /* It makes a name whose record is not yet on the disk. */
    Record *records[8];
    long *counters[2]; /* They say that a connection's records have been written. */
    Name *taken, *vacated;
    Inode *inode, *dropped; /* The one that it writes, and one that loses its last name. */
    const char *data;       /* What it appends, if that is in one piece. */
    const struct iovec *parts; /* Otherwise. */
    Writing *writing;
    Outlet *outlet;         /* The mapping that it makes. */
    struct {
        size_t old_length;
        const char *path;
    } outlets_go; /* Where it takes files that have outlets. */
} Call;

/* A system call that changes a file through a descriptor. */
typedef struct {
    int number;
    enum {
        WRITES,
        WRITES_PARTS,
        COPIES,
        TRUNCATES,
        ALLOCATES,
        SYNCS,
        DESCRIBES,
        MAPS,
        CLOSES
    } action;
    int file, size, offset; /* Positions of arguments. The last two are 0 if it has none. */
} FileCall;

#define RAW(...) RAW_(__VA_ARGS__, 0, 0, 0, 0, 0, 0)
#define RAW_(name, a, b, c, d, e, f, ...)                                                          \
    raw_kernel(SYS_##name, (long)(a), (long)(b), (long)(c), (long)(d), (long)(e), (long)(f))

/* Evaluates `work`, which makes the system call that follows it out of this library's sight. */
#define OBSERVED(work, ...) OBSERVED_(work, __VA_ARGS__, 0, 0, 0, 0, 0, 0)
#define OBSERVED_(work, name, a, b, c, d, e, f, ...)                                               \
    OBSERVED_NUMBER(work, SYS_##name,                                                              \
                    ((long[]){(long)(a), (long)(b), (long)(c), (long)(d), (long)(e), (long)(f)}))
#define OBSERVED_NUMBER(work, number, with)                                                        \
    ({                                                                                             \
        long result_;                                                                              \
        if (!is_observed())                                                                        \
            result_ = (work);                                                                      \
        else                                                                                       \
            for (Call call_ = {0}; end_call(                                                       \
                     &call_, result_ = begin_call(&call_, number, with) < 0 ? -1 : (work));) {}    \
        result_;                                                                                   \
    })

/* For `OBSERVED`: a folder is opened, by descriptor and path, in order to be listed. */
#define SYS_opendir (-2)
/* A write through a descriptor, for which the old bytes were kept ahead. See `expect_range`. */
#define SYS_expected_write (-3)

#define THREADS_OWN __thread __attribute__((tls_model("initial-exec")))
#define LOG_VARIABLE "TESSEL_UNDO_LOG"
#define STORE_NAME "/.tessel-undo-"

static inline long nanoseconds_of(struct statx_timestamp time) {
    return time.tv_sec * 1000000000 + time.tv_nsec;
}

#pragma GCC visibility push(hidden)

/* system.c */
long raw_kernel(long number, long a, long b, long c, long d, long e, long f); /* Or -errno. */

/* numbered.c */
extern const FileCall file_calls[];
const FileCall *find_file_call(long number);
int flags_of_call(const PathCall *call, const long with[6]);

/* start.c */
void set_library_path(const char *path);

/* join.c */
int redirect_libc(void);
void redirect_streams(void);
bool is_in_front(void *address);
bool has_others_in_front(void);
int join_process(const char *library);
void *original_symbol(const char *name, const char *version);

/* log.c. From `stamp_of` on, these need the lock. */
extern Head *head;
extern long own_call; /* The number of the recorded call that this process belongs to, or 0. */
extern THREADS_OWN long own_mark;
typedef enum { FIRST, LATER, ONLOOKER } Role;
int open_logs(const char *run, Role role);
void close_logs(void);
void unmap_logs(void);
int hold_file(const char *name, long number);
const char *run_folder(void);
bool take_log_lock(void); /* Returns false, with no lock, if nothing is being logged. */
void give_log_lock(void);
int sync_log(void);
bool make_room(long error, int *tries);
long stamp_of(Log log);
void give_up(Log log, long error, const char *path);
Record *add_record(Log log, char kind, const char *path, Facts facts);
Record *record_at(long offset);
long offset_of(const Record *record);

void *find_slot(Key key);
void *slot_for(Key key, size_t bytes); /* A new one is all zeros. Its address never changes. */
#define SLOT(type, ...) ((type *)slot_for((Key){__VA_ARGS__}, sizeof(type)))
uint64_t hash_text(const char *text);

enum { MAX_STORES = 64 };
typedef struct {
    long serials, items, misses, steps, rules, outlets, writings;
    pid_t script;
    long has_moved_old[2]; /* Stamps: something old may lie in a new folder. */
    long lease_due, sync_ns, names_paid; /* For `leases.c`. */
    bool is_hasty;
    struct {
        uint64_t inode;
        char path[PATH_MAX];
    } last_folder; /* Its real path, which is slow to ask for. */
    uid_t user;
    int stores;
    char store[MAX_STORES][PATH_MAX]; /* The first is the run's folder. */
    long dated_from[2];               /* For `true_times.c`: the earliest of each kind. */
} Shared;
extern Shared *shared;

/* sites.c */
int describe(int at, const char *path, int flags, struct statx *status);
void descriptor_link(int descriptor, char link[64]);
int find_site(Site *site, int at, const char *path, int following);
bool is_tracked_path(const char *path);
void remember_folder(const char *path, uint64_t inode);
void count_if_installed(const char *path);
void add_rule(const char *prefix, bool is_tracked);
Key key_of(const struct statx *status);
Inode *find_inode(const struct statx *status);
Inode *inode_of(const struct statx *status);
void renew(Inode *inode);
bool is_new(const struct statx *status, Log log);
Name *name_of(const Site *site);
bool is_hidden_name(const char *name);

/* images.c */
extern bool may_hold_locks;
long apart(long (*work)(void *), void *context);
long sync_folder_of(char *path);
char *item_path(char *path, long item);
long new_item(const Site *site);
Record *keep_file(Log log, const Site *site);
bool keep_range(Log log, const char *source, long item, long start, long end);
void keep_attributes(Log log, const Site *site);
void move_stores(const char *from, const char *to);

/* names.c. Those that return an int may fail the call. */
int before_open(Call *call, int at, const char *path, int flags);
void after_open(Call *call, int file);
int before_making(Call *call, int at, const char *path, bool is_link);
int before_link(Call *call, int at, const char *path, int following, int to_at, const char *to);
int before_removal(Call *call, int at, const char *path, bool is_folder);
int before_rename(Call *call, int at, const char *path, int to_at, const char *to, int flags);
int before_describing(Call *call, int at, const char *path, int following);
void after_describing(Call *call);
int before_truncation(Call *call, const char *path, long size);
bool has_other_holder(const Site *site);
bool is_own_folder(const struct statx *status);
void mind_folder(Log log, const Site *site);
void after_naming(Call *call, long result);

/* bytes.c */
bool is_changed(const Inode *inode, const struct statx *status);
bool has_other_content(const Site *site);
bool has_only_grown(const Inode *inode, const char *path, long size);
void check_for_stranger(const Site *site);
void keep_bytes(Log log, Inode *inode, const char *source, long start, long end);
void lose_sight(Inode *inode);
void remember_content(Inode *inode, const struct statx *status);
int before_write(Call *call, const FileCall *kind, const long with[6]);
void before_expected_write(Call *call, int file);
void after_write(Call *call, long result);
void after_truncation(int at, const char *path);
void before_close(int file);
void expect_mapped_writes(const char *path, long number, long address, long start, long size);
int before_cloning(Call *call, const long with[6]);
void expect_any_writes(int file, int flags);
void expect_unseen_range(int file, long start, long size);
void expect_unseen_writes(int file, bool may_go_back);

/* outlets.c. All but the last two need the lock. */
void remember_unmapped(Inode *inode);
bool has_other_unmapped(const Inode *inode);
Writing *add_writing(const Inode *inode);
void settle_cut_write(const Site *site);
Outlet *add_outlet(const Site *site, long address, long start, long size);
void after_mapping(Call *call, long address);
bool has_outlets_at(const char *path);
void move_outlets(size_t length, int at, const char *to);
void end_outlets(long first, long count);
void remap_outlets(long first, long count, long address, long size);
void after_programs_end(void);

/* tracer.c */
int process_of_subject(void);

/* notes.c */
bool is_kernels(const char *path);
bool spell_out(char *whole, int at, const char *path);
void note_look(int at, const char *path, How how);
void note_presence(int at, const char *path);
void note_miss(int at, const char *path);
void note_use(const Site *site, How how, bool only_appends);
void note_write(int file);
void note_program(const char *path);
void note_library_file(const char *path);
void note_loaded_libraries(void);
extern THREADS_OWN bool has_loaded; /* Since this thread last called that. */
void note_unseen(const char *path, const char *reason);
void note_untracked_change(const Site *site);
void note_room(const char *path);
void end_if_rehearsal(void);
void note_listener(int socket);
bool names_accounts(const char *address);
void note_connection(Call *call, int socket, const struct sockaddr *address, socklen_t size);
void after_connection(Call *call, bool is_refused);
long sight_of(const char *path, How how, bool is_tracked);

/* leases.c */
void secure_new_name(Call *call);
void take_lease(const Call *call);

/* true_times.c */
void show_true_times(struct stat *status);

/* own_calls.c */
bool makes_own_calls(int file, bool is_program);

/* mappings.c */
void saw_shared_mapping(long start, long size);

/* observer.c */
extern THREADS_OWN long childs_call;
extern bool is_script;
bool is_observed(void);
int begin_call(Call *call, long number, const long with[6]);
void abandon_call(Call *call);
bool end_call(Call *call, long result); /* Returns whether to make the call again. */
void join_log(const char *address);
void hold_run(int holds[2]);
void release_run(const int holds[2]);
void write_log_address(char *text, const int holds[2]);
bool can_observe(const char *path);
void expect_inherited_writes(void);
extern THREADS_OWN int log_pauses, own_looks;

#pragma GCC visibility pop
