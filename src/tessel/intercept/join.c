/* Joining a process that is already running, with the same effect as preloading.
 *
 * For what is bound from now on, libc's own symbols are pointed at the hooks. So is every pointer
 * that has been bound already. The hooks are whatever this library exports and libc has too.
 */
#include "view.h"

#include "observer.h"

#define PROTECT(...) RAW(mprotect, __VA_ARGS__)
#include "../_elf.h"

#include <pthread.h>

enum { MAX_HOOKS = 512 };

typedef struct {
    const char *name;
    uintptr_t own, original;
    uintptr_t first; /* What the program itself got for the name. */
} Hook;

static Hook hooks[MAX_HOOKS];
static int hook_count;

/* What a look-up could give before the hooks came. A name may have several versions and homes. */
static struct {
    uintptr_t old, own;
} moves[4 * MAX_HOOKS];
static int move_count;
static uintptr_t lowest_move = -1, highest_move;

static int by_name(const void *one, const void *other) {
    return strcmp(((Hook *)one)->name, ((Hook *)other)->name);
}

static Hook *find_hook(const char *name) {
    return bsearch(&(Hook){name}, hooks, __atomic_load_n(&hook_count, __ATOMIC_ACQUIRE),
                   sizeof *hooks, by_name);
}

/* The newest version of what a hook stands for, which the loader can no longer give. */
void *original_symbol(const char *name, const char *version) {
    const Hook *hook = find_hook(name);
    void *older = hook && version ? dlvsym(RTLD_NEXT, name, version) : NULL;
    return !hook || (older && older != (void *)hook->own) ? older : (void *)hook->original;
}

static bool is_own(const struct dl_phdr_info *info) {
    return segment_at(info, PT_LOAD, (uintptr_t)hooks);
}

/* Before glibc 2.34 it has several parts, and more than one may define a name. */
static bool is_libc(const struct dl_phdr_info *info) {
    const char *name = basename(info->dlpi_name);
    return !strncmp(name, "libc.so", 7) || !strncmp(name, "libpthread.so", 13) ||
           !strncmp(name, "libdl.so", 8) || !strncmp(name, "librt.so", 8);
}

static int list_hooks(struct dl_phdr_info *info, size_t size, void *context) {
    Library own;
    int *listed = context;
    if (!is_own(info) || !read_library(&own, info))
        return 0;
    for (size_t at = 0, count = count_symbols(&own); at < count && *listed < MAX_HOOKS; at++)
        if (is_defined_function(&own.symbols[at]))
            hooks[(*listed)++] = (Hook){own.names + own.symbols[at].st_name,
                                        info->dlpi_addr + own.symbols[at].st_value};
    return 1;
}

static int redirect_symbols(struct dl_phdr_info *info, size_t size, void *context) {
    Library libc;
    long error = 0;
    if (!is_libc(info) || !read_library(&libc, info))
        return 0;
    for (size_t at = 0, count = count_symbols(&libc); at < count && !error; at++) {
        ElfW(Sym) *symbol = &libc.symbols[at];
        const Hook *hook =
            is_defined_function(symbol) ? find_hook(libc.names + symbol->st_name) : NULL;
        if (hook && move_count < 4 * MAX_HOOKS) {
            uintptr_t old = moves[move_count].old = info->dlpi_addr + symbol->st_value;
            lowest_move = old < lowest_move ? old : lowest_move;
            highest_move = old > highest_move ? old : highest_move;
            moves[move_count++].own = hook->own;
        }
        if (hook)
            error = store(&libc, (uintptr_t *)&symbol->st_value, hook->own - info->dlpi_addr);
    }
    return error;
}

static int is_libc_around(struct dl_phdr_info *info, size_t size, void *address) {
    return is_libc(info) && segment_at(info, PT_LOAD, (uintptr_t)address);
}

static long redirect_relocations(const Library *library, int table, int bytes) {
    const ElfW(Rela) *entry = (void *)absolute(library->info, library->tags[table]);
    long error = 0;
    for (size_t count = library->tags[bytes] / sizeof *entry; count-- && !error; entry++) {
        const ElfW(Sym) *symbol = library->symbols + ELF64_R_SYM(entry->r_info);
        const Hook *hook = symbol->st_name ? find_hook(library->names + symbol->st_name) : NULL;
        uintptr_t *slot = (uintptr_t *)(library->info->dlpi_addr + entry->r_offset);
        if (hook && *slot && dl_iterate_phdr(is_libc_around, (void *)*slot))
            error = store(library, slot, hook->own);
    }
    return error;
}

static uintptr_t moved(uintptr_t address) {
    for (int at = 0; at < move_count && address >= lowest_move && address <= highest_move; at++)
        if (address == moves[at].old)
            return moves[at].own;
    return address;
}

static bool looks_symbols_up(const Library *library) {
    for (size_t at = 0, count = count_symbols(library); at < count; at++) {
        const ElfW(Sym) *symbol = &library->symbols[at];
        const char *name = library->names + symbol->st_name;
        if (symbol->st_shndx == SHN_UNDEF && (!strcmp(name, "dlsym") || !strcmp(name, "dlvsym")))
            return true;
    }
    return false;
}

/* Such a library, as a profiler that stands before libc, may have kept what it has found. */
static long redirect_kept_pointers(const Library *library) {
    const struct dl_phdr_info *info = library->info;
    uintptr_t old, now;
    long error = 0;
    for (const ElfW(Phdr) *each = info->dlpi_phdr; each < info->dlpi_phdr + info->dlpi_phnum;
         each++) {
        uintptr_t start = info->dlpi_addr + each->p_vaddr, *slot = (uintptr_t *)((start + 7) & ~7);
        for (; each->p_type == PT_LOAD && each->p_flags & PF_W &&
               (uintptr_t)(slot + 1) <= start + each->p_memsz;
             slot++)
            if (!error && (old = *slot, now = moved(old), now != old))
                error = store(library, slot, now);
    }
    return error;
}

static int redirect_pointers(struct dl_phdr_info *info, size_t size, void *context) {
    Library library;
    if (is_own(info) || is_libc(info) || !read_library(&library, info))
        return 0;
    long error = redirect_relocations(&library, DT_JMPREL, DT_PLTRELSZ);
    error = error ? error : redirect_relocations(&library, DT_RELA, DT_RELASZ);
    bool may_keep = looks_symbols_up(&library);
    for (const Hook *hook = hooks; hook < hooks + hook_count && !may_keep; hook++)
        may_keep = hook->first && segment_at(info, PT_LOAD, hook->first);
    return error || !may_keep ? error : redirect_kept_pointers(&library);
}

static int is_in_front_at(struct dl_phdr_info *info, size_t size, void *address) {
    if (!segment_at(info, PT_LOAD, (uintptr_t)address))
        return 0;
    bool has_hook = false;
    for (const Hook *hook = hooks; hook < hooks + hook_count && !has_hook; hook++)
        has_hook = hook->first && segment_at(info, PT_LOAD, hook->first);
    return is_own(info) || (has_hook && !is_libc(info)) ? 1 : -1;
}

/* Whether this code is a hook's, or that of a library which stands before them. */
bool is_in_front(void *address) { return dl_iterate_phdr(is_in_front_at, address) > 0; }

bool has_others_in_front(void) {
    for (const Hook *hook = hooks; hook < hooks + hook_count; hook++)
        if (hook->first && hook->first != hook->own && is_in_front((void *)hook->first))
            return true;
    return false;
}

static int failure;

static void redirect_once(void) {
    int count = 0;
    dl_iterate_phdr(list_hooks, &count);
    qsort(hooks, count, sizeof *hooks, by_name);
    void *program = NEXT(dlopen)(NULL, RTLD_LAZY);
    for (int at = 0; at < count; at++) {
        hooks[at].original = (uintptr_t)dlsym(RTLD_NEXT, hooks[at].name);
        hooks[at].first = hooks[at].original ? (uintptr_t)dlsym(program, hooks[at].name) : 0;
    }
    __atomic_store_n(&hook_count, count, __ATOMIC_RELEASE);
    failure = -dl_iterate_phdr(redirect_symbols, NULL);
}

/* Preloading does not cover a search of one library, as by `ctypes.CDLL("libc.so.6")`. This does.
 * It returns 0 or an error's number. */
int redirect_libc(void) {
    static pthread_once_t once = PTHREAD_ONCE_INIT;
    pthread_once(&once, redirect_once);
    return failure;
}

/* libc's streams write by no symbol, but by a pointer in one of two tables. */
ssize_t _IO_file_write(FILE *stream, const void *data, ssize_t size);
extern uintptr_t _IO_file_jumps[], _IO_wfile_jumps[];
enum { WRITE_JUMP = 15 };

static ssize_t write_stream(FILE *stream, const void *data, ssize_t size) {
    return OBSERVED(_IO_file_write(stream, data, size), expected_write, stream->_fileno);
}

static int redirect_jump(struct dl_phdr_info *info, size_t size, void *slot) {
    Library libc;
    if (is_libc_around(info, size, slot) && *(uintptr_t *)slot == (uintptr_t)_IO_file_write &&
        read_library(&libc, info))
        store(&libc, slot, (uintptr_t)write_stream);
    return 0;
}

/* If this fails, their writes pass for a stranger's, and a resume asks. */
void redirect_streams(void) {
    dl_iterate_phdr(redirect_jump, _IO_file_jumps + WRITE_JUMP);
    dl_iterate_phdr(redirect_jump, _IO_wfile_jumps + WRITE_JUMP);
}

/* See `looked_up.py`. */
int tessel_redirect_pointer(uintptr_t *slot) {
    return moved(*slot) != *slot && (*slot = moved(*slot));
}

size_t tessel_stack_size(void) {
    pthread_attr_t usual;
    size_t size;
    pthread_attr_init(&usual);
    pthread_attr_getstacksize(&usual, &size);
    return size;
}

static bool is_old(uintptr_t word) {
    uintptr_t in_digits = (word & 0x3fffffff) | word >> 32 << 30; /* As a Python `int` has it. */
    return moved(word) != word || moved(in_digits) != in_digits;
}

static int is_own_or_libc_around(struct dl_phdr_info *info, size_t size, void *address) {
    return (is_own(info) || is_libc(info)) && segment_at(info, PT_LOAD, (uintptr_t)address);
}

/* Whether this memory has an address that leads past the hooks. Unused pages are left alone. It is
 * read through `/proc`, since another thread may unmap it. */
int tessel_has_old_address(int memory, int page_map, uintptr_t at, uintptr_t end, int step) {
    enum { PART = 1 << 16, STATES = 512, RESIDENT_OR_SWAPPED = 62 };
    static char copy[PART + 8];
    uint64_t page = sysconf(_SC_PAGESIZE), states[STATES], word;
    for (size_t next = 0; at < end; at += PART, next %= STATES) {
        if (!next && RAW(pread64, page_map, states, sizeof states, at / page * 8) != sizeof states)
            memset(states, -1, sizeof states);
        bool is_used = false;
        for (size_t count = PART / page; count--;)
            is_used |= states[next++] >> RESIDENT_OR_SWAPPED;
        size_t wanted = end - at < sizeof copy ? end - at : sizeof copy;
        long size = is_used ? RAW(pread64, memory, copy, wanted, at) : 0;
        for (long offset = 0; offset + 8 <= size; offset += step) {
            memcpy(&word, copy + offset, sizeof word);
            if (is_old(word) && !dl_iterate_phdr(is_own_or_libc_around, (void *)(at + offset)))
                return true;
        }
    }
    return false;
}

/* `library` is for programs to preload. Returns 0 or an error's number. */
int join_process(const char *library) {
    int error = redirect_libc();
    if (error || *library_path() || (error = -dl_iterate_phdr(redirect_pointers, NULL)))
        return error;
    set_library_path(library);
    return 0;
}
