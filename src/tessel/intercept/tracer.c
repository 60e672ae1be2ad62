/* Showing the view to a foreign program and all that it starts.
 *
 * A seccomp filter stops it at each system call that takes a path. The tracer then changes the
 * path, or makes the call itself. If the node's disk is nearly full, it also reads the results of
 * writes. Other calls run at full speed. For a program of the script's, it tells the observer.
 */
#include "view.h"

#include "faults.h"
#include "jail.h"
#include "logins.h"
#include "observer.h"

#if defined(__x86_64__) || defined(__aarch64__)

#include <elf.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stddef.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/uio.h>
#include <sys/user.h>
#include <sys/wait.h>

typedef struct user_regs_struct Registers;

#ifdef __x86_64__
#define ARCHITECTURE AUDIT_ARCH_X86_64
#define NUMBER(r) (r).orig_rax
#define RESULT(r) (r).rax
#define ARGUMENT(r, at)                                                                            \
    *(unsigned long long *[]){&(r).rdi, &(r).rsi, &(r).rdx, &(r).r10, &(r).r8, &(r).r9}[at]
#define REPEAT_CALL(r) ((r).rip -= 2, (r).rax = (r).orig_rax)
#else
#define ARCHITECTURE AUDIT_ARCH_AARCH64
#define NUMBER(r) (r).regs[8]
#define RESULT(r) (r).regs[0]
#define ARGUMENT(r, at) (r).regs[at]
#define REPEAT_CALL(r) ((r).pc -= 4)
#endif

enum { ROOM_BYTES = ROOT_MAX + PATH_MAX, MAX_RULES = 256, NO_CALL = -1 };

typedef struct Thread {
    struct Thread *next;
    pid_t id;
    long room;       /* Memory of its own for a changed path. Go's stacks have none to spare. */
    Registers saved; /* As its present call found them. */
    bool is_private; /* Whether that call's path is. */
    bool needs_bait; /* See `stand_ins.c`. */
    Call call;       /* For the observer, with copies of the paths. */
    char paths[2][PATH_MAX];
} Thread;

/* A folder that is being listed. */
typedef struct Reading {
    struct Reading *next;
    int process, descriptor;
    ino_t inode;
    DIR *stream;
} Reading;

static Thread *threads;
static Reading *readings;

static Thread **link_to(pid_t id) {
    Thread **link = &threads;
    while (*link && (*link)->id != id)
        link = &(*link)->next;
    return link;
}

static Thread *thread_of(pid_t id) {
    Thread **link = link_to(id);
    if (!*link) {
        *link = calloc(1, sizeof **link);
        (*link)->id = id;
    }
    return *link;
}

static void forget_thread(pid_t id) {
    Thread **link = link_to(id), *thread = *link;
    if (thread) {
        *link = thread->next;
        abandon_call(&thread->call);
    }
    free(thread);
}

static long move_registers(int request, Registers *registers) {
    return ptrace(request, subject, NT_PRSTATUS, &(struct iovec){registers, sizeof *registers});
}

/* The stopped thread makes this call in place of its own. */
static void replace_call(Registers registers, int number) {
#ifdef __x86_64__
    NUMBER(registers) = number;
#else
    ptrace(PTRACE_SETREGSET, subject, NT_ARM_SYSTEM_CALL, &(struct iovec){&number, sizeof number});
#endif
    move_registers(PTRACE_SETREGSET, &registers);
}

static int open_of_subject(const char *name) {
    char path[64];
    sprintf(path, "/proc/%d/%s", subject, name);
    return KERNEL(openat, AT_FDCWD, path, strcmp(name, "mem") || is_jailed() ? O_RDONLY : O_RDWR);
}

/* `number` is that of pread64 or pwrite64. */
static long move_bytes(long number, const void *data, size_t size, long address) {
    if (number == SYS_pwrite64 && is_jailed()) { /* Nothing in /proc can be written there. */
        struct iovec own = {(void *)data, size}, its = {(void *)address, size};
        return KERNEL(process_vm_writev, subject, &own, 1, &its, 1, 0) < 0 ? fail(EFAULT) : (long)size;
    }
    int memory = open_of_subject("mem");
    long moved = kernel(number, memory, (long)data, size, address, 0, 0);
    KERNEL(close, memory);
    return moved < 0 ? fail(EFAULT) : moved;
}

/* Returns a copy, in `text`, that means the same to the tracer. One that cannot be read is "". */
static long fetch_path(long address, char *text) {
    char given[PATH_MAX] = "";
    if (!address)
        return 0;
    move_bytes(SYS_pread64, given, sizeof given - 32, address);
    if (strncmp(given, "/proc/self/", 11))
        strcpy(text, given);
    else
        strcpy(text + sprintf(text, "/proc/%d/", subject), given + 11);
    return (long)text;
}

int process_of_subject(void) {
    char text[512] = "";
    int file = open_of_subject("status");
    KERNEL(read, file, text, sizeof text - 1);
    KERNEL(close, file);
    const char *line = strstr(text, "Tgid:");
    return line ? atoi(line + 5) : subject;
}

static Reading **link_to_reading(ino_t inode, int descriptor) {
    Reading **link = &readings;
    int process = process_of_subject();
    while (*link && ((*link)->inode != inode || (*link)->process != process ||
                     (*link)->descriptor != descriptor))
        link = &(*link)->next;
    return link;
}

static void end_reading(Reading **link) {
    Reading *reading = *link;
    if (reading) {
        *link = reading->next;
        closedir(reading->stream);
        free(reading);
    }
}

/* As getdents64. Returns whether the kernel is to do it. */
static bool list(int descriptor, long address, size_t size, long *result) {
    Place place;
    if (look(&place, descriptor, ".", FOLLOW, LISTED) < 0 || place.side != DISK)
        return true;
    Reading **link = link_to_reading(place.status.st_ino, descriptor);
    if (!*link) {
        DIR *stream = opendir(place.name);
        if (!stream)
            return true;
        *link = malloc(sizeof **link);
        **link = (Reading){NULL, process_of_subject(), descriptor, place.status.st_ino, stream};
    }
    char block[8192];
    struct dirent *entry;
    size = size < sizeof block ? size : sizeof block;
    for (*result = 0; *result + sizeof *entry <= size && (entry = readdir((*link)->stream));
         *result += entry->d_reclen)
        memcpy(block + *result, entry, entry->d_reclen);
    if (!*result)
        end_reading(link);
    move_bytes(SYS_pwrite64, block, *result, address);
    return false;
}

static long tell_directory(long address, size_t size) {
    char real[PATH_MAX];
    if (descriptor_path(AT_FDCWD, real) < 0)
        return fail(ENOENT);
    const char *name = without_root(real);
    return strlen(name) >= size ? fail(ERANGE)
                                : move_bytes(SYS_pwrite64, name, strlen(name) + 1, address);
}

static long tell_target(const PathCall *call, const long with[6]) {
    char target[PATH_MAX];
    size_t size = with[call->path + 2] < PATH_MAX ? with[call->path + 2] : PATH_MAX;
    long length = readlinkat(call->at < 0 ? AT_FDCWD : with[call->at], (char *)with[call->path],
                             target, size);
    return length < 0 ? -1 : move_bytes(SYS_pwrite64, target, length, with[call->path + 1]);
}

/* Returns whether the kernel is to make the call, with `registers`. If not, it has its `result`. */
static bool answer(Thread *thread, Registers *registers, long *result) {
    long number = NUMBER(*registers), with[6];
    for (int at = 0; at < 6; at++)
        with[at] = ARGUMENT(*registers, at);
    if (number == SYS_getdents64)
        return list(with[0], with[1], (unsigned)with[2], result);
    if (number == SYS_getcwd) {
        *result = tell_directory(with[0], with[1]);
        return false;
    }
    const PathCall *call = find_path_call(number);
    char path[PATH_MAX] = "", second_path[PATH_MAX];
    if (call->path >= 0 && !(with[call->path] = fetch_path(with[call->path], path), *path)) {
        if (number == SYS_utimensat)
            note_dating_by_descriptor(with[call->at]);
        return true;
    }
    if (call->second_path > 0)
        with[call->second_path] = fetch_path(with[call->second_path], second_path);
    if (call->action == READS_LINK) {
        *result = tell_target(call, with);
        return false;
    }
    Place place;
    if (!redirect(call, with, &place, result))
        return false;
    if (call->action == OPENS && call->flags >= 0 && !(with[call->flags] & O_ACCMODE))
        note_text_at(&place);
    thread->is_private = place.side == PRIVATE;
    thread->needs_bait =
        call->action == OPENS && call->flags >= 0 && needs_bait(&place, with[call->flags]);
    if (strcmp(place.path, path)) {
        move_bytes(SYS_pwrite64, place.path, strlen(place.path) + 1, thread->room);
        ARGUMENT(*registers, call->path) = thread->room;
    }
    return true;
}

/* As `faults.c` does for other programs. */
static void check_write(const FileCall *call, Registers *before, long result) {
    char path[64];
    struct stat status;
    struct rlimit limit;
    bool is_short = call->action == WRITES && result >= 0 && result < LONGEST_WRITE &&
                    (size_t)result < ARGUMENT(*before, call->size);
    if (!is_short && !is_disk_error(-result))
        return;
    sprintf(path, "/proc/%d/fd/%d", subject, (int)ARGUMENT(*before, call->file));
    if (!is_viewing() || KERNEL(newfstatat, AT_FDCWD, path, &status, 0) < 0 ||
        !S_ISREG(status.st_mode) || !is_on_nodes_disk(&status))
        return;
    if (!is_short)
        note_fault(-result);
    else if (!prlimit(subject, RLIMIT_FSIZE, NULL, &limit) && limit.rlim_cur == RLIM_INFINITY)
        note_fault(ENOSPC);
}

static bool asks_size(long number) { return number == SYS_fstat || number == SYS_lseek; }

static bool is_read(long number) {
    return number == SYS_read || number == SYS_pread64 || number == SYS_readv || number == SYS_preadv;
}

static void find_old_file(const char *name, unsigned flags, void *has_any) {
    *(bool *)has_any |= !!(flags & OCCUPIED);
}

static void show_status(Registers *before) {
    struct statx status;
    long number = NUMBER(*before), address = ARGUMENT(*before, status_argument(number));
    size_t size = number == SYS_statx ? sizeof status : sizeof(struct stat);
    if (move_bytes(SYS_pread64, &status, size, address) < 0)
        return;
    struct statx found = status;
    tell_numbered_status(number, &status, ARGUMENT(*before, 3));
    if (memcmp(&found, &status, size))
        move_bytes(SYS_pwrite64, &status, size, address);
}

/* Its descriptor cannot be moved to a copy, as another program's would be. */
static void check_exclusive_lock(int descriptor) {
    char path[PATH_MAX];
    const char *name = shared_name(descriptor, path);
    if (name)
        count_event(LOCKED_SHARED, name);
}

static void before_call(Thread *thread) {
    long result;
    if (move_registers(PTRACE_GETREGSET, &thread->saved) < 0)
        return;
    Registers registers = thread->saved;
    thread->is_private = thread->needs_bait = false;
    if (is_read(NUMBER(registers)) || NUMBER(registers) == SYS_rt_sigtimedwait)
        return;
    if (find_file_call(NUMBER(registers))) {
        if (NUMBER(registers) == SYS_ftruncate)
            cut_old_file(ARGUMENT(registers, 0), ARGUMENT(registers, 1));
        const FileCall *call = find_file_call(NUMBER(registers));
        if (call->offset && (call->action == WRITES || call->action == WRITES_PARTS))
            reach_in_old_file(ARGUMENT(registers, 0), ARGUMENT(registers, call->offset));
        if (NUMBER(registers) == SYS_fchown)
            owned(ARGUMENT(registers, 0), 0);
    } else if (asks_size(NUMBER(registers))) {
        ask_size(ARGUMENT(registers, 0), NULL);
    } else if (NUMBER(registers) == SYS_flock) {
        if (ARGUMENT(registers, 1) & LOCK_EX)
            check_exclusive_lock(ARGUMENT(registers, 0));
    } else if (!thread->room) {
        long with[] = {0, ROOM_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0};
        for (int at = 0; at < 6; at++)
            ARGUMENT(registers, at) = with[at];
        replace_call(registers, SYS_mmap);
    } else if (answer(thread, &registers, &result)) {
        move_registers(PTRACE_SETREGSET, &registers);
    } else {
        RESULT(registers) = result < 0 ? -errno : result;
        replace_call(registers, NO_CALL);
    }
}

/* A program may count on finding its registers as it left them. */
static void after_call(Thread *thread) {
    Registers now, registers = thread->saved;
    if (move_registers(PTRACE_GETREGSET, &now) < 0)
        return;
    if (NUMBER(registers) == SYS_rt_sigtimedwait) {
        siginfo_t info = {0}; /* If it has asked for none, the sender counts as a stranger. */
        move_bytes(SYS_pread64, &info, sizeof info, ARGUMENT(registers, 1));
        return note_taken(process_of_subject(), RESULT(now), info.si_code, info.si_pid);
    }
    if (RESULT(now) == 0 && status_argument(NUMBER(registers)))
        show_status(&registers);
    if (NUMBER(registers) == SYS_lseek)
        reach_in_old_file(ARGUMENT(registers, 0), RESULT(now));
    if (is_read(NUMBER(registers)))
        read_old_file(ARGUMENT(registers, 0), RESULT(now));
    if (asks_size(NUMBER(registers)) || is_read(NUMBER(registers)) || NUMBER(registers) == SYS_flock)
        return;
    const FileCall *writing = find_file_call(NUMBER(registers));
    long result = RESULT(now);
    if (writing) {
        check_write(writing, &registers, result);
        return;
    }
    if (thread->is_private && is_disk_error(-result))
        note_fault(-result);
    if (thread->needs_bait && result >= 0)
        saw_reopening(result);
    if (thread->room) {
        RESULT(registers) = RESULT(now);
    } else {
        thread->room = RESULT(now);
        REPEAT_CALL(registers);
    }
    move_registers(PTRACE_SETREGSET, &registers);
    /* A descriptor that was given up half way through a listing may now be in use again. */
    Place place;
    bool has_opened = NUMBER(thread->saved) == SYS_openat && (long)RESULT(now) >= 0;
    if (readings && has_opened && resolve(&place, RESULT(now), ".", FOLLOW) == 0)
        end_reading(link_to_reading(place.status.st_ino, RESULT(now)));
}

/* For the undo log, calls are only watched. The tracer's own must not count. */

static void before_observed_call(Thread *thread) {
    if (move_registers(PTRACE_GETREGSET, &thread->saved) < 0)
        return;
    Registers registers = thread->saved;
    long number = NUMBER(registers), with[6];
    for (int at = 0; at < 6; at++)
        with[at] = ARGUMENT(registers, at);
    const PathCall *call = find_path_call(number);
    if (call && call->path >= 0)
        with[call->path] = fetch_path(with[call->path], thread->paths[0]);
    if (call && call->second_path > 0)
        with[call->second_path] = fetch_path(with[call->second_path], thread->paths[1]);
    if (number == SYS_connect) {
        move_bytes(SYS_pread64, thread->paths[0], sizeof(struct sockaddr_storage), with[1]);
        with[1] = (long)thread->paths[0];
    }
    abandon_call(&thread->call);
    if (begin_call(&thread->call, number, with) < 0) {
        RESULT(registers) = -errno;
        replace_call(registers, NO_CALL);
    }
}

/* Takes Tessel's own names out of a listing. Returns its new size. */
static long hide_names(long address, long size) {
    char *block = malloc(size), *end = block;
    if (!block || move_bytes(SYS_pread64, block, size, address) != size)
        return free(block), size;
    for (long at = 0, length; at < size; at += length) {
        struct dirent64 *entry = (struct dirent64 *)(block + at);
        length = entry->d_reclen;
        if (!is_hidden_name(entry->d_name))
            end = (char *)memmove(end, entry, length) + length;
    }
    if (end - block < size)
        move_bytes(SYS_pwrite64, block, size = end - block, address);
    free(block);
    return size;
}

static void after_observed_call(Thread *thread) {
    Registers now;
    if (move_registers(PTRACE_GETREGSET, &now) < 0)
        return;
    long result = RESULT(now);
    bool repeats = end_call(&thread->call, result < 0 ? fail(-result) : result);
    if (NUMBER(thread->saved) == SYS_munmap && !result && take_log_lock()) {
        end_outlets(ARGUMENT(thread->saved, 0), ARGUMENT(thread->saved, 1));
        give_log_lock();
    }
    if (NUMBER(thread->saved) == SYS_getdents64 && result > 0)
        repeats = !(RESULT(now) = hide_names(ARGUMENT(thread->saved, 1), result));
    if (repeats) {
        now = thread->saved;
        REPEAT_CALL(now);
    } else {
        thread->call.tries = 0;
    }
    move_registers(PTRACE_SETREGSET, &now);
}

bool seize(pid_t program) {
    long options =
        PTRACE_O_TRACESECCOMP | PTRACE_O_TRACESYSGOOD | PTRACE_O_EXITKILL | PTRACE_O_TRACEEXEC;
    options |= PTRACE_O_TRACECLONE | PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK;
    return ptrace(PTRACE_SEIZE, program, 0, options) == 0;
}

/* Returns when no traced process is left. */
void trace(void) {
    bool observes = is_observed();
    log_pauses++;
    for (int status; (subject = waitpid(-1, &status, __WALL)) > 0;) {
        int event = status >> 16, signal = WSTOPSIG(status), request = PTRACE_CONT;
        unsigned long former;
        if (!WIFSTOPPED(status)) {
            forget_thread(subject);
            continue;
        }
        if (event == PTRACE_EVENT_SECCOMP) {
            (observes ? before_observed_call : before_call)(thread_of(subject));
            request = PTRACE_SYSCALL;
        } else if (event == PTRACE_EVENT_EXEC) {
            ptrace(PTRACE_GETEVENTMSG, subject, 0, &former);
            forget_thread(former);
            forget_thread(subject);
        } else if (event == PTRACE_EVENT_STOP && signal != SIGTRAP) {
            request = PTRACE_LISTEN; /* It has been stopped, as by Ctrl-Z. */
        } else if (signal == (SIGTRAP | 0x80)) {
            (observes ? after_observed_call : after_call)(thread_of(subject));
        } else if (!event && may_be_fault(signal) && is_viewing()) {
            siginfo_t info;
            if (!ptrace(PTRACE_GETSIGINFO, subject, 0, &info))
                note_taken(process_of_subject(), signal, info.si_code, info.si_pid);
        }
        ptrace(request, subject, 0, event || signal & 0x80 ? 0 : signal);
    }
}

static struct sock_filter *add_stop(struct sock_filter *rule, int number) {
    *rule++ = (struct sock_filter)BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, number, 0, 1);
    *rule++ = (struct sock_filter)BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRACE);
    return rule;
}

bool stop_at_path_calls(void) {
    struct sock_filter rules[MAX_RULES] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, arch)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ARCHITECTURE, 1, 0),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
    };
    struct sock_filter *end = add_stop(rules + 4, SYS_getdents64);
    end = add_stop(end, is_observed() ? SYS_connect : SYS_getcwd);
    if (is_viewing()) {
        end = add_stop(add_stop(end, SYS_fstat), SYS_lseek);
        end = add_stop(add_stop(end, SYS_flock), SYS_fchown);
        end = add_stop(end, SYS_rt_sigtimedwait);
        bool has_old_files = false;
        each_flagged(find_old_file, &has_old_files);
        if (has_old_files)
            end = add_stop(add_stop(add_stop(add_stop(end, SYS_read), SYS_pread64), SYS_readv), SYS_preadv);
    }
    if (is_observed())
        end = add_stop(end, SYS_munmap);
    for (const PathCall *call = path_calls; call->number >= 0; call++)
        end = add_stop(end, call->number);
    /* A write then takes 35 microseconds, and not 3. But any of them may find the disk full. */
    for (const FileCall *call = file_calls; call->number >= 0; call++)
        if (is_viewing() ? call->action <= SYNCS : call->action != SYNCS && call->action != CLOSES)
            end = add_stop(end, call->number);
    *end++ = (struct sock_filter)BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
    struct sock_fprog filter = {end - rules, rules};
    /* Without the flag, kernels before 5.16 would turn off speculative stores, and slow a model. */
    return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
           KERNEL(seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_SPEC_ALLOW, &filter) == 0;
}

#else

bool seize(pid_t program) { return false; }
void trace(void) {}
int process_of_subject(void) { return 0; }
bool stop_at_path_calls(void) { return false; }

#endif
