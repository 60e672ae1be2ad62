/* What a task finds at a file that it only writes, where line by line it would find an older one.
 *
 * The old file is not at hand, and most tasks only replace it. So one that looks finds a *stand-in*:
 * a new file of one byte. If the task leaves that in place, or wants its content, the attempt is
 * void, and the next is given the real file. See `tessel.worker.files.stand_ins`.
 *
 * A program that opens the file whether or not it is there, and does not empty it, has *reopened*
 * it. It makes a new file, in which it then finds a *bait*. It must write over that without reading
 * it, and skip no byte. Unless it ends the file there, as Fortran does, it must also cover all of the old one.
 */
#include "view.h"

#include <execinfo.h>

static bool is_open_question(const Place *place) {
    return place->side == PRIVATE && (place->flags & (OCCUPIED | CLEARED)) == OCCUPIED;
}

static const char bait[] = {'\xa5', '\x9d'};

static bool is_reopened(const Place *place) {
    return is_open_question(place) && place->flags & REOPENED && S_ISREG(place->status.st_mode);
}

static void flag(Place *place, unsigned flags, const struct stat *found) {
    add_flags(place->name, flags, found);
    place->flags |= flags;
}

/* Takes a name with no links in it. Returns `is_reopened`. */
static bool find_reopened(Place *place, const char *name) {
    if (!((place->flags = flags_of(name)) & REOPENED))
        return false;
    place->side = PRIVATE;
    place->name = stpcpy(place->private, view_root());
    strcpy(place->name, name);
    return status_of(place->private, &place->status) && is_reopened(place);
}

static bool find_reopened_descriptor(Place *place, int file) {
    char path[PATH_MAX];
    return is_viewing() && descriptor_path(file, path) == 0 && without_root(path) != path &&
           find_reopened(place, without_root(path));
}

/* Its times are whole seconds, and that of access is the oldest, so that any use changes one. */
static void put_bait(Place *place) {
    if (!is_reopened(place) || place->status.st_size || place->flags & BAITED)
        return;
    int error = errno, file = KERNEL(openat, AT_FDCWD, place->private, O_WRONLY | O_CLOEXEC);
    struct timespec times[] = {{place->status.st_mtime - 2, 0}, {place->status.st_mtime - 1, 0}};
    if (file >= 0) {
        KERNEL(pwrite64, file, bait, sizeof bait, 0);
        KERNEL(utimensat, file, NULL, times, 0);
        KERNEL(fstat, file, &place->status);
        KERNEL(close, file);
    }
    flag(place, STOOD_IN | BAITED, NULL);
    add_state(HAS_BAITS);
    errno = error;
}

/* Whether `saw_reopening` is to follow. `touch` and `flock`, known by a flag, use no content. */
bool needs_bait(const Place *place, int flags) {
    return is_open_question(place) && place->flags & REOPENED && !(flags & O_NOCTTY);
}

extern void _gfortran_st_open(void *) __attribute__((weak));

void saw_reopening(int file) {
    Place place;
    if (!find_reopened_descriptor(&place, file))
        return;
    if (_gfortran_st_open && !(place.flags & BAITED))
        flag(&place, FORTRANS, NULL);
    put_bait(&place);
}

static void want_if_read(const Place *place) {
    if (is_reopened(place) && place->flags & BAITED && place->status.st_atim.tv_nsec)
        want_old_file(place);
}

/* Whether the task has written over the bait, in the first `size` bytes of a reopened file. */
static bool is_written_over(const Place *place, off_t size) {
    char start[sizeof bait] = {0};
    int error = errno;
    int file = KERNEL(openat, AT_FDCWD, place->private, O_RDONLY | O_NOATIME | O_CLOEXEC);
    KERNEL(read, file, start, sizeof start);
    off_t gap = KERNEL(lseek, file, 0, SEEK_HOLE);
    KERNEL(close, file);
    errno = error;
    if (gap >= 0 && gap < size) /* Line by line, old bytes are there. */
        want_old_file(place);
    if (size > (off_t)sizeof bait)
        return file >= 0 && memcmp(start, bait, sizeof bait);
    return file >= 0 && start[size - 1] != bait[size - 1];
}

/* If the task has written over the bait, the file's entry gets the size that it has covered. It may
 * have read back what it wrote, so its reading does not count. */
static void review(Place *place) {
    if (!is_reopened(place))
        return;
    off_t size = place->status.st_size;
    if (size ? is_written_over(place, size) : place->flags & BAITED)
        flag(place, CLEARED, size ? &place->status : NULL);
    else
        flag(place, NOTICED, NULL);
}

/* For the worker, as a call ends. A log that Fortran has opened and not used covers nothing. */
void tessel_view_review(const char *name) {
    Place place;
    if (!find_reopened(&place, name))
        return;
    bool is_unused = (place.flags & (FORTRANS | NOTICED | BAITED)) == (FORTRANS | BAITED) &&
                     place.status.st_size == sizeof bait && !place.status.st_atim.tv_nsec &&
                     !place.status.st_mtim.tv_nsec && !is_written_over(&place, sizeof bait);
    if (is_unused && KERNEL(truncate, place.private, 0) == 0 &&
        status_of(place.private, &place.status))
        flag(&place, CLEARED, &place.status);
    review(&place);
}

/* As `find_reopened_descriptor`. A file that has only been written over stays reopened. */
static bool find_overlaid(Place *place, int file) {
    char path[PATH_MAX];
    if (!has_state(HAS_BAITS) || descriptor_path(file, path) < 0 || without_root(path) == path)
        return false;
    return find_reopened(place, without_root(path)) ||
           (place->flags & (OCCUPIED | REOPENED | FOUND)) == (OCCUPIED | REOPENED | FOUND);
}

static void want(const Place *place) {
    add_flags(place->name, WANTED, NULL);
    count_wants(1);
}

/* A program is about to write at an offset. Line by line, what it skips holds old bytes. */
void reach_in_old_file(int file, off_t at) {
    Place place;
    int error = errno;
    if (at > 0 && find_overlaid(&place, file) &&
        (at > place.status.st_size || (at < (off_t)sizeof bait && is_reopened(&place))))
        want(&place);
    errno = error;
}

/* After a read. A node's disk may keep no times of access. */
void read_old_file(int file, ssize_t count) {
    Place place;
    int error = errno;
    if (count > 0 && count <= (ssize_t)sizeof bait && find_overlaid(&place, file) &&
        place.flags & BAITED && place.status.st_size == sizeof bait &&
        !is_written_over(&place, sizeof bait))
        want(&place);
    errno = error;
}

/* Before `ftruncate`. */
void cut_old_file(int file, off_t size) {
    Place place;
    int error = errno;
    note_cut(file);
    reach_in_old_file(file, size);
    if (find_reopened_descriptor(&place, file) && size >= 0 && size <= place.status.st_size &&
        (!size || is_written_over(&place, size)))
        clear_old_file(&place);
    errno = error;
}

/* Before a call whose result depends on whether something is there. */
void show_stand_in(Place *place) {
    review(place);
    put_bait(place);
    if (!is_open_question(place) || place->status.st_mode)
        return;
    int error = errno;
    char draft[ROOT_MAX + 32];
    sprintf(draft, "%s-copy-%ld", view_root(), KERNEL(gettid, 0));
    KERNEL(unlinkat, AT_FDCWD, draft, 0);
    if (KERNEL(mknodat, AT_FDCWD, draft, S_IFREG | 0600, 0) == 0 &&
        KERNEL(fchmodat, AT_FDCWD, draft, usual_permissions()) == 0 &&
        KERNEL(truncate, draft, 1) == 0 &&
        KERNEL(linkat, AT_FDCWD, draft, AT_FDCWD, place->private, 0) == 0)
        add_flags(place->name, STOOD_IN, NULL);
    KERNEL(unlinkat, AT_FDCWD, draft, 0);
    status_of(place->private, &place->status);
    errno = error;
}

static void show_if_inside(const char *name, unsigned flags, void *folder) {
    size_t length = strlen(folder);
    if (!(flags & OCCUPIED) || strncmp(name, folder, length) || strrchr(name, '/') != name + length)
        return;
    Place place = {.side = PRIVATE, .flags = flags};
    place.name = stpcpy(place.private, view_root());
    strcpy(place.name, name);
    if (!status_of(place.private, &place.status))
        show_stand_in(&place);
}

/* Before a folder is listed, which is a look at every name in it. */
void show_stand_ins_in(const Place *folder) {
    int error = errno;
    if (folder->side != OUTSIDE && has_event(HOLDS_OLD_FILE, folder->name))
        each_flagged(show_if_inside, folder->name);
    errno = error;
}

/* The task has read, moved or linked what is there. */
void want_old_file(const Place *place) {
    if (is_open_question(place) && place->status.st_mode)
        want(place);
}

/* Before a stream is closed. It may have been opened only to see whether the file is there. */
void excuse_if_unread(FILE *stream) {
    char path[PATH_MAX];
    int file = stream->_fileno, error = errno;
    if (is_viewing() && count_wants(0) && !stream->_IO_buf_base && file > STDERR_FILENO &&
        !(KERNEL(fcntl, file, F_GETFL) & O_ACCMODE) && !KERNEL(lseek, file, 0, SEEK_CUR) &&
        !descriptor_path(file, path) && (flags_of(without_root(path)) & (WANTED | CLEARED)) == WANTED)
        count_wants(-1);
    errno = error;
}

/* netCDF has HDF5 look for a signature in any file that it is about to create. That is a bare
 * `open`, by the process that then starts afresh. */
static struct {
    ino_t file;
    int count;
} probes;

static bool is_in_nc_create(void) {
    void *frames[32];
    Dl_info found;
    for (int count = backtrace(frames, sizeof frames / sizeof *frames); count--;)
        if (dladdr(frames[count], &found) && found.dli_sname &&
            (!strcasecmp(found.dli_sname, "nc_create") || !strcmp(found.dli_sname, "nc__create")))
            return true;
    return false;
}

void note_probe(const Place *place, int flags) {
    if (flags == O_RDONLY && is_open_question(place) && place->status.st_mode && is_in_nc_create()) {
        probes.count = 1 + (probes.file == place->status.st_ino ? probes.count : 0);
        probes.file = place->status.st_ino;
    }
}

void excuse_probes(const Place *place) {
    if (is_open_question(place) && probes.count && probes.file == place->status.st_ino) {
        count_wants(-(probes.count < count_wants(0) ? probes.count : count_wants(0)));
        probes.count = 0;
    }
}

/* Whatever is there from now on is the task's own. */
void clear_old_file(const Place *place) {
    want_if_read(place);
    if (is_open_question(place))
        add_flags(place->name, CLEARED, NULL);
}

/* The task's changes of a disk's file go with the name, though its hard links should have them. */
static void note_lost_changes(const Place *place) {
    struct stat old;
    if ((place->flags & (WRITTEN | FOUND | HIDING)) == (WRITTEN | FOUND) &&
        !has_event(UNLINKED, place->name) && status_of(place->name, &old) && S_ISREG(old.st_mode) &&
        old.st_nlink > 1)
        note_quietly(CHANGED_AND_LOST, place->name);
}

/* The same, and it is another file, which takes no permissions from the old one. */
void replace_old_file(const Place *place) {
    clear_old_file(place);
    if (place->flags & OCCUPIED)
        count_event(REPLACED, place->name);
    if (place->side == PRIVATE)
        note_lost_changes(place);
    if (place->side != OUTSIDE && (S_ISREG(place->status.st_mode) || place->flags & OCCUPIED))
        note_quietly(UNLINKED, place->name);
}

/* A program that can create the file gets to, so that it chooses the permissions. `cp` can, once it
 * finds that the file has gone. */
void open_old_file(Place *place, int flags) {
    bool reopens = (flags & (O_CREAT | O_TRUNC | O_APPEND)) == O_CREAT;
    if (reopens && (place->flags & (DECLARED | OCCUPIED)) == DECLARED && !place->status.st_mode &&
        flags_of(place->name) & DECLARED)
        flag(place, REOPENED, NULL); /* The next call may have to cover this one's file. */
    if (place->flags & OCCUPIED && place->flags & REOPENED) /* Perhaps on another machine. */
        add_state(HAS_BAITS);
    if (!(flags & O_TRUNC))
        review(place);
    if (!is_open_question(place))
        return;
    bool is_there = place->status.st_mode, writes = flags & (O_ACCMODE | O_TRUNC);
    bool keeps = !writes || (flags & (O_APPEND | O_TRUNC)) == O_APPEND;
    bool is_cp = flags & O_TRUNC && !strcmp(program_invocation_short_name, "cp");
    if (flags & O_TRUNC)
        excuse_probes(place);
    if (place->flags & REOPENED && flags & O_TRUNC) {
        clear_old_file(place);
        return;
    }
    bool is_in_use = place->flags & REOPENED || (reopens && place->status.st_size > 1);
    if ((flags & O_CREAT || is_cp) && !(is_there && (keeps || is_in_use))) {
        flag(place, reopens ? REOPENED : CLEARED, NULL);
        if (is_there && KERNEL(unlinkat, AT_FDCWD, place->private, 0) == 0)
            status_of(place->private, &place->status);
        return;
    }
    show_stand_in(place);
    if (flags & O_TRUNC)
        clear_old_file(place);
    else if (keeps && !(flags & (O_PATH | O_DIRECTORY)))
        want_old_file(place);
}
