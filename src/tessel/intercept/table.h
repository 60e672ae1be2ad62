/* The entries of the view's table, for the few files that go through them. See `table.c`. */
#pragma once

typedef struct {
    uint32_t next, bytes, flags, mode;
    int64_t size, mtime_ns, ctime_ns;
    uint64_t inode;
    char name[];
} Entry;

static inline int64_t nanoseconds(struct timespec time) {
    return time.tv_sec * 1000000000 + time.tv_nsec;
}

#define EACH_ENTRY(entry, start, end)                                                              \
    for (Entry *entry = (Entry *)(start); (char *)entry < (end) && entry->bytes;                   \
         entry = (Entry *)((char *)entry + entry->bytes))

int tessel_view_create(const char *root, const char *name);

#pragma GCC visibility push(hidden)

Entry *find_entry(const char *name);
Entry *find_or_add(const char *name);
char *entries_start(void);
char *entries_end(void);
char *name_by_inode(char text[40], char event, const struct stat *file);
void leave_table(void);
uint32_t *jail_clock(void); /* It is 0 in a task's view. */

#pragma GCC visibility pop
