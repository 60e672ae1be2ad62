/* Listing a declared folder as the script's disk does. See `tessel.worker.files.listing_orders`. */
#include "view.h"

#include <sys/mman.h>

/* Returns the names in a folder's row, each after a slash. */
static const char *find_row(const char *low, const char *high, const char *folder) {
    char key[strlen(folder) + 3];
    size_t length = sprintf(key, "%s//", folder);
    while (low < high) {
        const char *before = memrchr(low, 0, (high - low) / 2), *row = before ? before + 1 : low;
        int order = strncmp(row, key, length);
        if (!order)
            return row + length - 1;
        if (order < 0)
            low = strchr(row, 0) + 1;
        else
            high = row;
    }
    return "";
}

typedef struct {
    const char *name; /* First, for `compare_names`. */
    struct dirent *entry, **place;
} Slot;

static int compare_names(const void *one, const void *other) {
    return strcmp(*(const char *const *)one, *(const char *const *)other);
}

static int arrange(const char *names, struct dirent **entries, size_t count) {
    Slot *slots = malloc(count * (sizeof *slots + sizeof *entries));
    if (!slots)
        return -1;
    struct dirent **known = (struct dirent **)(slots + count), **end = known;
    for (size_t at = 0; at < count; at++)
        slots[at] = (Slot){entries[at]->d_name, entries[at], entries + at};
    qsort(slots, count, sizeof *slots, compare_names);
    for (char name[NAME_MAX + 1]; *names++; names = strchrnul(names, '/')) {
        snprintf(name, sizeof name, "%.*s", (int)strcspn(names, "/"), names);
        Slot *slot = bsearch(&(char *){name}, slots, count, sizeof *slots, compare_names);
        if (slot && *slot->place)
            *end++ = slot->entry, *slot->place = NULL;
    }
    for (size_t at = 0; at < count; at++)
        entries[at] = entries[at] ? entries[at] : *known++;
    free(slots);
    return 0;
}

int arrange_as_script(const Place *folder, struct dirent **entries, size_t count) {
    char path[ROOT_MAX + 16];
    sprintf(path, "%s-orders", view_root());
    int file = KERNEL(openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC);
    if (file < 0)
        return errno == ENOENT ? 0 : -1;
    long size = KERNEL(lseek, file, 0, SEEK_END);
    char *rows = (char *)KERNEL(mmap, NULL, size, PROT_READ, MAP_PRIVATE, file, 0);
    KERNEL(close, file);
    if (rows == MAP_FAILED)
        return -1;
    const char *names = rows[size - 1] ? "" : find_row(rows, rows + size, folder->name);
    int result = *names && count ? arrange(names, entries, count) : 0;
    KERNEL(munmap, rows, size);
    return result;
}
