/* What the kernel refuses a scout and its programs, whatever gets past the view.
 *
 * Landlock allows changes of files only below one folder, and keeps signals and debuggers inside.
 * It has no say on attributes, locks, sockets or System V objects. So a seccomp filter lists the
 * system calls that can reach nothing outside, and all others are missing. Neither needs a privilege.
 */
#include "view.h"

#include "jail.h"

#if defined(__x86_64__) || defined(__aarch64__)

#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>

#ifdef __x86_64__
#define ARCHITECTURE AUDIT_ARCH_X86_64
#else
#define ARCHITECTURE AUDIT_ARCH_AARCH64
#endif

/* Older headers lack these. Since Linux 5.1, a new call has one number on all machines. */
enum { PIDFD_SEND_SIGNAL = 424, PIDFD_OPEN = 434, CLONE3 = 435, CLOSE_RANGE = 436 };
enum { FACCESSAT2 = 439, EPOLL_PWAIT2 = 441, FCHMODAT_2 = 452 };
enum { CREATE_RULESET = 444, ADD_RULE = 445, RESTRICT_SELF = 446 };
enum { PAGEMAP_SCAN_REQUEST = 0xc0606610, USERFAULT_REQUESTS = 0xaa00 };

/* Landlock's rights, up to its third version, but for executing and reading. */
enum { WRITE_FILE = 1 << 1, MAKE_DEVICES = 1 << 6 | 1 << 11, TRUNCATE = 1 << 14, CHANGES_ALL = 0x7ff2 };
enum { SCOPES_SINCE = 6, SOCKETS_AND_SIGNALS = 3, BENEATH = 1 };

int tessel_jail_landlock_version(void) { return kernel(CREATE_RULESET, 0, 0, 1, 0, 0, 0); }

static int allow(int ruleset, const char *path, uint64_t rights) {
    struct __attribute__((packed)) {
        uint64_t rights;
        int32_t file;
    } rule = {rights, KERNEL(openat, AT_FDCWD, path, O_PATH | O_CLOEXEC)};
    int result = rule.file < 0 ? -1 : kernel(ADD_RULE, ruleset, BENEATH, (long)&rule, 0, 0, 0);
    KERNEL(close, rule.file);
    return result;
}

static int restrict_files(const char *folder, bool has_scopes) {
    uint64_t handled[] = {CHANGES_ALL, 0, has_scopes ? SOCKETS_AND_SIGNALS : 0};
    int ruleset = kernel(CREATE_RULESET, (long)handled, sizeof handled, 0, 0, 0, 0);
    if (ruleset < 0 || allow(ruleset, folder, CHANGES_ALL & ~MAKE_DEVICES) < 0 ||
        allow(ruleset, "/dev/null", WRITE_FILE | TRUNCATE) < 0 ||
        kernel(RESTRICT_SELF, ruleset, 0, 0, 0, 0, 0) < 0)
        return -1;
    return KERNEL(close, ruleset);
}

/* These act on the process itself or on its descriptors, or only look, or are Landlock's to judge. */
static const short harmless[] = {
    SYS_read, SYS_write, SYS_readv, SYS_writev, SYS_pread64, SYS_pwrite64, SYS_preadv, SYS_pwritev,
    SYS_preadv2, SYS_pwritev2, SYS_lseek, SYS_close, CLOSE_RANGE, SYS_dup, SYS_dup3, SYS_pipe2,
    SYS_sendfile, SYS_splice, SYS_tee, SYS_copy_file_range, SYS_ftruncate, SYS_fallocate,
    SYS_fadvise64, SYS_readahead, SYS_getdents64, SYS_memfd_create, SYS_umask,

    SYS_openat, SYS_newfstatat, SYS_fstat, SYS_statx, SYS_statfs, SYS_fstatfs, SYS_faccessat,
    FACCESSAT2, SYS_readlinkat, SYS_getcwd, SYS_chdir, SYS_fchdir, SYS_mkdirat, SYS_mknodat,
    SYS_unlinkat, SYS_renameat, SYS_renameat2, SYS_linkat, SYS_symlinkat, SYS_truncate, SYS_getxattr,
    SYS_lgetxattr, SYS_fgetxattr, SYS_listxattr, SYS_llistxattr, SYS_flistxattr,

    SYS_mmap, SYS_munmap, SYS_mremap, SYS_mprotect, SYS_madvise, SYS_mincore, SYS_msync, SYS_brk,
    SYS_mbind, SYS_get_mempolicy, SYS_set_mempolicy, SYS_membarrier, SYS_userfaultfd,

    SYS_clone, CLONE3, SYS_execve, SYS_execveat, SYS_exit, SYS_exit_group, SYS_wait4, SYS_waitid,
    PIDFD_OPEN, SYS_futex, SYS_set_robust_list, SYS_set_tid_address, SYS_rseq, SYS_prctl, SYS_seccomp,
    SYS_ptrace, SYS_process_vm_readv, SYS_process_vm_writev, SYS_restart_syscall,

    SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_rt_sigpending, SYS_rt_sigsuspend,
    SYS_rt_sigtimedwait, SYS_sigaltstack, SYS_signalfd4,

    SYS_ppoll, SYS_pselect6, SYS_epoll_create1, SYS_epoll_ctl, SYS_epoll_pwait, EPOLL_PWAIT2,
    SYS_eventfd2, SYS_sendto, SYS_recvfrom, SYS_sendmsg, SYS_recvmsg, SYS_shutdown, SYS_getsockopt,
    SYS_setsockopt, SYS_getsockname, SYS_getpeername,

    SYS_nanosleep, SYS_clock_nanosleep, SYS_clock_gettime, SYS_clock_getres, SYS_gettimeofday,
    SYS_times, SYS_getitimer, SYS_setitimer, SYS_timer_create, SYS_timer_settime, SYS_timer_gettime,
    SYS_timer_delete, SYS_timerfd_create, SYS_timerfd_settime, SYS_timerfd_gettime,

    SYS_getpid, SYS_getppid, SYS_gettid, SYS_getpgid, SYS_getsid, SYS_getuid, SYS_geteuid, SYS_getgid,
    SYS_getegid, SYS_getresuid, SYS_getresgid, SYS_getgroups, SYS_capget, SYS_getrlimit,
    SYS_setrlimit, SYS_getrusage, SYS_getpriority, SYS_ioprio_get, SYS_uname, SYS_sysinfo,
    SYS_getrandom, SYS_getcpu, SYS_sched_yield, SYS_sched_getaffinity, SYS_sched_getparam,
    SYS_sched_getscheduler, SYS_sched_get_priority_max, SYS_sched_get_priority_min,
#ifdef __x86_64__
    SYS_open, SYS_creat, SYS_stat, SYS_lstat, SYS_access, SYS_readlink, SYS_mkdir, SYS_mknod,
    SYS_rmdir, SYS_unlink, SYS_rename, SYS_link, SYS_symlink, SYS_getdents, SYS_dup2, SYS_pipe,
    SYS_poll, SYS_select, SYS_epoll_create, SYS_epoll_wait, SYS_fork, SYS_vfork, SYS_pause, SYS_alarm,
    SYS_time, SYS_getpgrp, SYS_arch_prctl,
#endif
};

/* These seem to succeed, so that the script goes on as it would. A lock would stop the real script,
 * and nothing that a scout writes has to last. */
static const short ignored[] = {
    SYS_flock, SYS_fsync, SYS_fdatasync, SYS_sync, SYS_syncfs, SYS_sync_file_range, SYS_fchown,
    SYS_fchownat, SYS_setxattr, SYS_lsetxattr, SYS_fsetxattr, SYS_removexattr, SYS_lremovexattr,
    SYS_fremovexattr, FCHMODAT_2, SYS_ioprio_set, SYS_sched_setscheduler,
#ifdef __x86_64__
    SYS_chmod, SYS_chown, SYS_lchown, SYS_utime, SYS_utimes, SYS_futimesat,
#endif
};

/* So do these, without `JAIL_PASS`. A scout's programs stay in its process group, and end with it. */
static const short need_pass[] = {SYS_fchmod, SYS_fchmodat, SYS_utimensat, SYS_setsid, SYS_setpgid};

static const short signalling[] = {SYS_kill, SYS_tkill, SYS_tgkill, SYS_rt_sigqueueinfo,
                                   SYS_rt_tgsigqueueinfo, PIDFD_SEND_SIGNAL};

#define COUNT(array) (sizeof(array) / sizeof *(array))
#define ALLOWED SECCOMP_RET_ALLOW
#define FAILS(error) (SECCOMP_RET_ERRNO | (error))
#define IGNORED FAILS(0)

typedef struct {
    struct sock_filter steps[1024];
    unsigned short count;
} Filter;

static void add(Filter *filter, uint16_t code, uint32_t value, uint8_t if_true, uint8_t if_false) {
    filter->steps[filter->count++] = (struct sock_filter){code, if_true, if_false, value};
}

static void load(Filter *filter, size_t offset) { add(filter, BPF_LD | BPF_W | BPF_ABS, offset, 0, 0); }

static void end_if(Filter *filter, uint32_t value, uint32_t verdict) {
    add(filter, BPF_JMP | BPF_JEQ | BPF_K, value, 0, 1);
    add(filter, BPF_RET | BPF_K, verdict, 0, 0);
}

/* One call's verdict, if an argument has one of some values under a mask. */
static void end_by_argument(Filter *filter, int number, int argument, uint32_t mask,
                            const uint32_t *values, size_t count, uint32_t verdict) {
    add(filter, BPF_JMP | BPF_JEQ | BPF_K, number, 0, 2 * count + 3);
    load(filter, offsetof(struct seccomp_data, args) + 8 * argument);
    add(filter, BPF_ALU | BPF_AND | BPF_K, mask, 0, 0);
    for (size_t at = 0; at < count; at++)
        end_if(filter, values[at], verdict);
    load(filter, offsetof(struct seccomp_data, nr));
}

#define BY_ARGUMENT(number, argument, mask, verdict, ...)                                          \
    end_by_argument(filter, number, argument, mask, (uint32_t[]){__VA_ARGS__},                     \
                    COUNT(((uint32_t[]){__VA_ARGS__})), verdict)

static void add_rules(Filter *filter, bool has_scopes) {
    for (size_t at = 0; at < COUNT(harmless); at++)
        end_if(filter, harmless[at], ALLOWED);
    for (size_t at = 0; at < COUNT(ignored); at++)
        end_if(filter, ignored[at], IGNORED);
    for (size_t at = 0; at < COUNT(need_pass); at++) {
        BY_ARGUMENT(need_pass[at], 5, -1, ALLOWED, JAIL_PASS);
        end_if(filter, need_pass[at], IGNORED);
    }
    BY_ARGUMENT(SYS_kill, 1, -1, ALLOWED, 0);
    for (size_t at = 0; at < COUNT(signalling); at++)
        end_if(filter, signalling[at], has_scopes ? ALLOWED : FAILS(EPERM));
    BY_ARGUMENT(SYS_fcntl, 1, -1, IGNORED, F_SETLK, F_SETLKW, F_OFD_SETLK, F_OFD_SETLKW);
    BY_ARGUMENT(SYS_fcntl, 1, -1, FAILS(EPERM), F_SETLEASE, F_SETOWN, F_SETOWN_EX, F_NOTIFY);
    end_if(filter, SYS_fcntl, ALLOWED);
    BY_ARGUMENT(SYS_ioctl, 1, -1, ALLOWED, FIONREAD, FIONBIO, FIOCLEX, FIONCLEX, PAGEMAP_SCAN_REQUEST);
    BY_ARGUMENT(SYS_ioctl, 1, 0xff00, ALLOWED, USERFAULT_REQUESTS);
    end_if(filter, SYS_ioctl, FAILS(ENOTTY));
    /* A pair of datagram sockets could still send to any address. */
    BY_ARGUMENT(SYS_socketpair, 1, 0xf, ALLOWED, SOCK_STREAM, SOCK_SEQPACKET);
    BY_ARGUMENT(SYS_prlimit64, 0, -1, ALLOWED, 0);
    end_if(filter, SYS_prlimit64, FAILS(EPERM));
    BY_ARGUMENT(SYS_setpriority, 0, -1, IGNORED, PRIO_PGRP, PRIO_USER);
    BY_ARGUMENT(SYS_setpriority, 1, -1, ALLOWED, 0);
    end_if(filter, SYS_setpriority, IGNORED);
    BY_ARGUMENT(SYS_sched_setaffinity, 0, -1, ALLOWED, 0);
    end_if(filter, SYS_socket, FAILS(EACCES));
}

/* With only these, a process reaches nothing but the descriptors that it has. */
static const short computing[] = {
    SYS_read, SYS_write, SYS_sendto, SYS_lseek, SYS_close, SYS_fstat, SYS_getsockopt, SYS_getsockname,
    SYS_mmap, SYS_munmap, SYS_mremap, SYS_mprotect, SYS_madvise, SYS_brk, SYS_futex, SYS_sched_yield,
    SYS_exit, SYS_exit_group, SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_setitimer,
    SYS_clock_gettime, SYS_gettimeofday, SYS_getrandom, SYS_getpid, SYS_gettid, SYS_getcwd,
    SYS_getpriority,
};

static void add_rules_for_computing(Filter *filter, bool has_scopes) {
    for (size_t at = 0; at < COUNT(computing); at++)
        end_if(filter, computing[at], ALLOWED);
    end_if(filter, SYS_clock_nanosleep, IGNORED);
    BY_ARGUMENT(SYS_setpriority, 0, -1, IGNORED, PRIO_PGRP, PRIO_USER);
    BY_ARGUMENT(SYS_setpriority, 1, -1, ALLOWED, 0);
}

static int restrict_calls(void (*add_own)(Filter *, bool), bool has_scopes) {
    Filter filter = {.count = 0};
    load(&filter, offsetof(struct seccomp_data, arch));
    add(&filter, BPF_JMP | BPF_JEQ | BPF_K, ARCHITECTURE, 1, 0);
    add(&filter, BPF_RET | BPF_K, FAILS(ENOSYS), 0, 0);
    load(&filter, offsetof(struct seccomp_data, nr));
    add_own(&filter, has_scopes);
    add(&filter, BPF_RET | BPF_K, FAILS(ENOSYS), 0, 0);
    struct sock_fprog program = {filter.count, filter.steps};
    return KERNEL(seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_SPEC_ALLOW, &program);
}

/* Once, in a fork of the script, which has one thread. All that descend from it inherit both. */
int confine(const char *folder, int landlock_version) {
    bool has_scopes = landlock_version >= SCOPES_SINCE;
    if (KERNEL(prctl, PR_SET_NO_NEW_PRIVS, 1) < 0 || restrict_files(folder, has_scopes) < 0)
        return -1;
    return restrict_calls(add_rules, has_scopes);
}

int confine_to_computing(void) {
    return KERNEL(prctl, PR_SET_NO_NEW_PRIVS, 1) < 0 ? -1 : restrict_calls(add_rules_for_computing, false);
}

#else

int tessel_jail_landlock_version(void) { return 0; }

int confine(const char *folder, int landlock_version) { return fail(ENOSYS); }

int confine_to_computing(void) { return fail(ENOSYS); }

#endif
