/* Which of the variables that a resume ignores a task may have read. See `worker.files.logins`.
 *
 * Compiled code calls `getenv`. A shell or an interpreter looks in a copy of its own, so for a
 * program any word of its arguments counts too, and any word of the text that it is given.
 */
#include "view.h"

#include "logins.h"
#include "observer.h"

#include <sys/mman.h>

enum { READ_VARIABLE = 'V' }; /* An event. */
enum { NAME_BYTES = 64, CHUNK_BYTES = 4096, MOST_BYTES = 64 << 20 };

/* Those that are settings. The others name one login or allocation, or a shell sets them itself. */
static const char SETTINGS[][NAME_BYTES + 2] = {
    "/JOB_NAME", "/SLURM_JOB_NAME", "/PBS_JOBNAME", "/LSB_JOBNAME", "/REQUEST", "/REQNAME",
    "/QUEUE", "/PE", "/ENVIRONMENT", "/RESTARTED", "/NCPUS", "/NSLOTS", "/NHOSTS", "/NQUEUES",
    "/SLURM_ARRAY_TASK_COUNT", "/SLURM_ARRAY_TASK_MIN", "/SLURM_ARRAY_TASK_MAX",
    "/SLURM_ARRAY_TASK_STEP", "/LSB_JOBINDEX_END", "/LSB_JOBINDEX_STEP", "/SLURM_SUBMIT_DIR",
    "/PBS_O_WORKDIR", "/SGE_O_WORKDIR", "/LS_SUBCWD", "/SHELL", "/EDITOR", "/VISUAL", "/PAGER",
    "/BROWSER", "/MAIL", "/MANPATH", "/INFOPATH", "/LS_COLORS", "/LOADEDMODULES", "/TERM",
    "/COLORTERM", "/COLORFGBG", "/COLUMNS", "/LINES", "",
};

static bool is_program, may_feed_programs;

/* For one of the script's own programs, it is a look; see `undo.programs.commands`. */
static void note_name(const char *setting) {
    char path[2 * NAME_BYTES] = "/.tessel-variables";
    int error = errno;
    if (is_viewing())
        count_event(READ_VARIABLE, setting);
    else if (own_call && is_observed())
        note_look(AT_FDCWD, strcat(path, setting), ASKS);
    errno = error;
}

static void note_word(const char *word, size_t size) {
    if (size < 2 || size > NAME_BYTES || word[1] < 'A' || word[1] > 'Z')
        return;
    for (int at = 0; *SETTINGS[at]; at++) {
        const char *name = SETTINGS[at] + 1;
        if (*name == *word && !name[size] && !memcmp(name, word, size))
            note_name(SETTINGS[at]);
    }
}

void note_setting(const char *name, bool is_in_task) {
    if (is_in_task || is_program)
        note_word(name, strlen(name));
}

static bool is_letter(char byte) {
    return (unsigned)(byte | 32) - 'a' < 26 || (unsigned)byte - '0' < 10 || byte == '_';
}

/* Returns the size of the last word, which is not noted, since it may go on. */
static size_t note_words(const char *text, size_t size) {
    size_t start = 0;
    for (size_t at = 0; at < size; at++)
        if (!is_letter(text[at])) {
            note_word(text + start, at - start);
            start = at + 1;
        }
    return size - start;
}

/* A program is about to read from this descriptor. */
void note_text(int file) {
    if (!is_program || file < 0)
        return;
    char text[NAME_BYTES + 1 + CHUNK_BYTES];
    struct stat status;
    bool is_file = !RAW(fstat, file, &status) && S_ISREG(status.st_mode);
    size_t kept = 0;
    for (long at = 0, size; is_file && at < status.st_size; at += size) {
        size = RAW(pread64, file, text + kept, CHUNK_BYTES, at);
        if (size <= 0 || memchr(text + kept, 0, size))
            break;
        if (status.st_size > MOST_BYTES) {
            for (int each = 0; *SETTINGS[each]; each++)
                note_name(SETTINGS[each]);
            break;
        }
        size_t whole = kept + size, rest = note_words(text, whole);
        kept = rest > NAME_BYTES ? NAME_BYTES + 1 : rest;
        memmove(text, text + whole - kept, kept);
    }
    note_word(text, kept);
}

/* A static program's `getenv` passes no hook. Nothing parts Go's or Fortran's constants. */
void note_constants(const char *path) {
    struct stat status;
    int file = RAW(openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC);
    long image = RAW(fstat, file, &status) ?: RAW(mmap, 0, status.st_size, PROT_READ, MAP_PRIVATE, file, 0);
    for (int at = 0; *SETTINGS[at]; at++) {
        const char *name = SETTINGS[at] + 1;
        if (image < 0 || memmem((char *)image, status.st_size, name, strlen(name)))
            note_name(SETTINGS[at]);
    }
    if (image >= 0)
        RAW(munmap, image, status.st_size);
    RAW(close, file);
}

void expect_piped_text(void) { may_feed_programs = !is_program && is_viewing(); }

/* A task may write a shell's commands to its input. */
void note_written(int file, const char *text, long size) {
    struct stat status;
    if (may_feed_programs && size > 0 && !RAW(fstat, file, &status) && S_ISFIFO(status.st_mode)) {
        size_t whole = strnlen(text, size), rest = note_words(text, whole);
        note_word(text + whole - rest, rest);
    }
}

void note_text_at(const Place *place) {
    if (place->side != OUTSIDE && S_ISREG(place->status.st_mode)) {
        int file = RAW(openat, AT_FDCWD, place->path, O_RDONLY | O_CLOEXEC);
        note_text(file);
        RAW(close, file);
    }
}

/* Python only asks for the status of a module whose bytecode it has. */
void note_module(const Place *place) {
    const char *suffix = is_program && place->side != OUTSIDE ? strrchr(place->path, '.') : NULL;
    if (suffix && !strcmp(suffix, ".py"))
        note_text_at(place);
}

/* The script watches its own for reads. */
static bool has_parents_input(void) {
    char path[64];
    struct stat own, its;
    sprintf(path, "/proc/%d/fd/0", getppid());
    return !RAW(fstat, STDIN_FILENO, &own) && !RAW(newfstatat, AT_FDCWD, path, &its, 0) &&
           own.st_ino == its.st_ino && own.st_dev == its.st_dev;
}

__attribute__((constructor)) static void note_arguments(int count, char **arguments) {
    is_program = is_viewing() || own_call; /* A worker makes its view later. */
    for (int at = 1; is_program && at < count; at++)
        note_words(arguments[at], strlen(arguments[at]) + 1);
    if (is_program && !has_parents_input())
        note_text(STDIN_FILENO);
}
