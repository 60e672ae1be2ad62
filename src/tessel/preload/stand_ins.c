/* What a task finds at a file that it only writes, where line by line it would find an older one.
 *
 * The old file is not at hand, and most tasks only replace it. So one that looks finds a *stand-in*:
 * a new file of one byte. If the task leaves that in place, or wants its content, the attempt is
 * void, and the next is given the real file. See `tessel.worker.files.stand_ins`.
 */
#include "view.h"

static bool is_open_question(const Place *place) {
    return place->side == PRIVATE && (place->flags & (OCCUPIED | CLEARED)) == OCCUPIED;
}

/* Before a call whose result depends on whether something is there. */
void show_stand_in(Place *place) {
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

/* The task has read, moved or linked what is there. */
void want_old_file(const Place *place) {
    if (is_open_question(place) && place->status.st_mode) {
        add_flags(place->name, WANTED, NULL);
        count_wants(1);
    }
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

/* netCDF has HDF5 look for a signature in any file that it is about to create. Either may be linked
 * statically, so this is known by its form: a bare `open`, by the process that then starts afresh. */
static struct {
    ino_t file;
    int count;
} probes;

static bool is_shell(void) {
    const char *name = program_invocation_short_name;
    return strlen(name) >= 2 && !strcmp(strchr(name, 0) - 2, "sh");
}

void note_probe(const Place *place, int flags) {
    if (flags == O_RDONLY && is_open_question(place) && place->status.st_mode && !is_shell()) {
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
    if (is_open_question(place))
        add_flags(place->name, CLEARED, NULL);
}

/* A program that can create the file gets to, so that it chooses the permissions. `cp` can, once it
 * finds that the file has gone. */
void open_old_file(Place *place, int flags) {
    if (!is_open_question(place))
        return;
    bool is_there = place->status.st_mode, writes = flags & (O_ACCMODE | O_TRUNC);
    bool keeps = !writes || (flags & (O_APPEND | O_TRUNC)) == O_APPEND;
    bool is_cp = flags & O_TRUNC && !strcmp(program_invocation_short_name, "cp");
    if (flags & O_TRUNC)
        excuse_probes(place);
    if ((flags & O_CREAT || is_cp) && !(is_there && keeps)) {
        clear_old_file(place);
        if (is_there && !(flags & O_TRUNC))
            add_flags(place->name, REOPENED, NULL);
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
