/* What a scout's jail adds to the view. See `tessel.script.ahead.jail`. */
#pragma once

/* The jail's filter ignores a change of attributes, or of the process group, unless the call has
 * this as its sixth argument. That keeps out accidents. It is no secret, and keeps out no attacker. */
enum { JAIL_PASS = 0x7e55e1 };

static inline bool changes_attributes(long number) {
    return number == SYS_fchmod || number == SYS_fchmodat || number == SYS_utimensat;
}

#pragma GCC visibility push(hidden)

/* table.c */
bool is_jailed(void); /* Whatever the thread's pauses. */

/* jail_files.c */
void note_jailed_change(const char *name);
void keep_access_time(int file);
void show_unlinked(struct stat *status);
int check_jailed_copy(const struct stat *status);
long change_own_attributes(long number, long a, long b, long c, long d); /* As `raw_kernel`. */
int hand_down_files(const char *childs_root);
int inherit_files(const char *root);

/* jail_fork.c */
void translate_own_process(char *path);

/* jail_kernel.c */
int confine(const char *folder, int landlock_version);
int confine_to_computing(void);

/* libraries.c */
void listen_in_scout(void);

#pragma GCC visibility pop
