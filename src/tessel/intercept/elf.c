/* Telling from a program's file whether it will call this library. */
#include "view.h"

#include "observer.h"

#include <elf.h>

enum { MAX_SEGMENTS = 32 };

static bool read_at(int file, void *data, size_t size, off_t offset) {
    return KERNEL(pread64, file, data, size, offset) == (long)size;
}

/* Whether a segment has these bytes near its start. */
static bool mentions(int file, const Elf64_Phdr *segment, const char *bytes, size_t size) {
    char head[512];
    size_t length = segment->p_filesz < sizeof head ? segment->p_filesz : sizeof head;
    return read_at(file, head, length, segment->p_offset) && memmem(head, length, bytes, size);
}

/* Go makes its own system calls, however it is linked. */
static bool is_go(int file, const Elf64_Phdr *segment) {
    if (segment->p_type == PT_NOTE)
        return mentions(file, segment, "\4\0\0\0Go\0\0", 8);
    return segment->p_type == PT_LOAD && segment->p_flags & PF_W &&
           mentions(file, segment, "\xff Go buildinf:", 14);
}

/* Reads the program's run path. Returns whether it has a library's name, as the loader has. */
static bool read_dynamic(int file, const Elf64_Phdr *segments, int count, const Elf64_Phdr *dynamic,
                         char *run_path) {
    Elf64_Dyn tags[128] = {0};
    Elf64_Addr strings = 0, offset = 0;
    bool is_named = false;
    KERNEL(pread64, file, tags, sizeof tags - sizeof *tags, dynamic->p_offset);
    for (Elf64_Dyn *tag = tags; tag->d_tag != DT_NULL; tag++) {
        if (tag->d_tag == DT_STRTAB)
            strings = tag->d_un.d_ptr;
        if (tag->d_tag == DT_RUNPATH || tag->d_tag == DT_RPATH)
            offset = tag->d_un.d_val;
        is_named |= tag->d_tag == DT_SONAME;
    }
    for (const Elf64_Phdr *each = segments; offset && each < segments + count; each++)
        if (each->p_type == PT_LOAD && strings - each->p_vaddr < each->p_filesz)
            KERNEL(pread64, file, run_path, PATH_MAX - 1,
                   each->p_offset + strings - each->p_vaddr + offset);
    return is_named;
}

static bool is_followed(int file, const Elf64_Ehdr *header, char *run_path) {
    Elf64_Phdr segments[MAX_SEGMENTS];
    int count = header->e_phnum < MAX_SEGMENTS ? header->e_phnum : MAX_SEGMENTS;
    if (header->e_ident[EI_CLASS] != ELFCLASS64 ||
        !read_at(file, segments, count * sizeof *segments, header->e_phoff))
        return false;
    bool loads_glibc = false;
    for (Elf64_Phdr *each = segments; each < segments + count; each++) {
        if (is_go(file, each))
            return false;
        if (each->p_type == PT_INTERP)
            loads_glibc |= !mentions(file, each, "musl", 4);
        if (each->p_type == PT_DYNAMIC)
            loads_glibc |= read_dynamic(file, segments, count, each, run_path);
    }
    return loads_glibc;
}

void inspect(const char *path, Program *program) {
    union {
        Elf64_Ehdr header;
        char text[257];
    } head = {0};
    memset(program, 0, sizeof *program);
    int file = KERNEL(openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC | O_NONBLOCK);
    if (file < 0)
        return;
    KERNEL(pread64, file, head.text, sizeof head.text - 1, 0);
    if (!memcmp(head.text, "#!", 2)) {
        program->kind = SCRIPT;
        memcpy(program->text, head.text + 2, strcspn(head.text + 2, "\n"));
    } else if (!memcmp(head.text, ELFMAG, SELFMAG) &&
               (!is_followed(file, &head.header, program->text) ||
                (is_observed() && makes_own_calls(file, true)))) {
        program->kind = FOREIGN;
    }
    KERNEL(close, file);
}
