/* Reading and changing the tables of a loaded library.
 *
 * Define PROTECT first: it does as `mprotect`, and returns 0 or -errno.
 */
#include <link.h>
#include <stdbool.h>
#include <sys/mman.h>

typedef struct {
    const struct dl_phdr_info *info;
    uintptr_t tags[DT_NUM];
    const uint32_t *gnu_hash;
    ElfW(Sym) * symbols;
    const char *names;
} Library;

static const ElfW(Phdr) *
    segment_at(const struct dl_phdr_info *info, unsigned type, uintptr_t address) {
    for (const ElfW(Phdr) *each = info->dlpi_phdr; each < info->dlpi_phdr + info->dlpi_phnum;
         each++)
        if (each->p_type == type &&
            (!address || address - info->dlpi_addr - each->p_vaddr < each->p_memsz))
            return each;
    return NULL;
}

/* The loader makes a dynamic section's addresses absolute only if it can write there. */
static uintptr_t absolute(const struct dl_phdr_info *info, uintptr_t address) {
    return !address || segment_at(info, PT_LOAD, address) ? address : address + info->dlpi_addr;
}

static bool read_library(Library *library, const struct dl_phdr_info *info) {
    const ElfW(Phdr) *dynamic = segment_at(info, PT_DYNAMIC, 0);
    *library = (Library){info};
    for (ElfW(Dyn) *tag = dynamic ? (void *)(info->dlpi_addr + dynamic->p_vaddr) : NULL;
         tag && tag->d_tag; tag++) {
        if ((size_t)tag->d_tag < DT_NUM)
            library->tags[tag->d_tag] = tag->d_un.d_ptr;
        else if (tag->d_tag == DT_GNU_HASH)
            library->gnu_hash = (uint32_t *)absolute(info, tag->d_un.d_ptr);
    }
    library->symbols = (void *)absolute(info, library->tags[DT_SYMTAB]);
    library->names = (char *)absolute(info, library->tags[DT_STRTAB]);
    return library->symbols && library->names;
}

static size_t count_symbols(const Library *library) {
    const uint32_t *hash = library->gnu_hash,
                   *older = (uint32_t *)absolute(library->info, library->tags[DT_HASH]);
    if (!hash)
        return older ? older[1] : 0;
    const uint32_t *buckets = hash + 4 + 2 * hash[2], *chains = buckets + hash[0] - hash[1];
    size_t last = 0;
    for (uint32_t at = 0; at < hash[0]; at++)
        last = buckets[at] > last ? buckets[at] : last;
    while (last && !(chains[last] & 1))
        last++;
    return last + 1;
}

static bool is_defined_function(const ElfW(Sym) * symbol) {
    return symbol->st_shndx != SHN_UNDEF && ELF64_ST_TYPE(symbol->st_info) == STT_FUNC;
}

/* Returns 0 or -errno. Other threads may be running code on the same page. */
static long store(const Library *library, uintptr_t *slot, uintptr_t value) {
    uintptr_t size = getpagesize(), page = (uintptr_t)slot & -size;
    const ElfW(Phdr) *loaded = segment_at(library->info, PT_LOAD, (uintptr_t)slot);
    /* The loader has protected only the whole pages of that segment. */
    bool is_sealed =
        segment_at(library->info, PT_GNU_RELRO, page + size - 1) || !(loaded->p_flags & PF_W);
    int protection = PROT_READ | (loaded->p_flags & PF_X ? PROT_EXEC : 0);
    long error = is_sealed ? PROTECT(page, size, protection | PROT_WRITE) : 0;
    if (error)
        return error;
    __atomic_store_n(slot, value, __ATOMIC_RELEASE);
    return is_sealed ? PROTECT(page, size, protection) : 0;
}
