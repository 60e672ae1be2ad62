/* What `faults.c` and the rest of the library know of each other. */
#pragma GCC visibility push(hidden)

/* faults.c */
enum { LONGEST_WRITE = 0x7fff0000 }; /* Linux cuts one off a page short of 2 GiB. */
bool is_disk_error(int error);
void check_file(int descriptor); /* These follow a call that has failed, and keep its errno. */
void check_path(const char *path);
void check_system_call(long number, const long with[6]);
void check_count(int descriptor, ssize_t written, size_t size);
void finish_stream_before_reopening(FILE *stream);
void flush_streams(void);
void check_streams_before_exec(void);
void check_disk(void);
void follow_old_files(const char *path, bool have_come); /* Or they are about to leave. */
void excuse_old_file(const char *name);
int age_canary(const char *path, int result); /* These two return `result`. */
int age_canary_by_descriptor(int descriptor, int result);

/* children.c */
bool is_outside_signal(int number);
int note_status(pid_t child, int status); /* Returns the status. */

/* interrupts.c */
bool may_be_fault(int signal);
void note_taken(pid_t taker, int number, int code, pid_t sender);
void check_read_signals(int descriptor, const void *data, ssize_t size);

/* table.c */
uint64_t least_cpu_limit(uint64_t seconds);
void note_sent(pid_t process, pid_t parent, int signal);
bool was_sent(pid_t child, int signal);
void end_attempt(void);
enum { UNSEEN_WRITES = -1 };
bool is_on_nodes_disk(const struct stat *status);
void note_fault(int error); /* Or UNSEEN_WRITES, which an error outranks. */

#pragma GCC visibility pop
