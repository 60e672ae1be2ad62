/* Finding code that changes files by system calls of its own, which pass no hook. */
#include "view.h"

#include "observer.h"

#include <elf.h>
#include <sys/mman.h>

/* Some code has tables in its midst. So bytes are a call only if something has set its number. */
enum { NO_CALL = -1, UNKNOWN = -2 };

typedef const unsigned char Code;

#ifdef __x86_64__

#define CALL "\x0f\x05"
enum { RUN_UP_BYTES = 256 };

/* What follows each opcode: `m` an operand, `b` and `z` that and a short or long constant, a digit
 * that many bytes, and `v` a long constant. `p` is a prefix, and `!` leaves for other code. */
static const char first_page[] = "mmmm1v00mmmm1v00mmmm1v00mmmm1v00mmmm1vp0mmmm1vp0mmmm1vp0mmmm1vp0"
                                 "pppppppppppppppp0000000000000000000mppppvz1b00001111111111111111"
                                 "bzbbmmmmmmmmmmmm0000000000000000888800001v00000011111111vvvvvvvv"
                                 "bb2!00bz30200100mmmm0000mmmmmmmm1111111144010000p0pp00mm000000mm";
static const char second_page[] = "mmmm0!0000000m0bmmmmmmmmmmmmmmmmmmmm0000mmmmmmmm0000000000000000"
                                  "mmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmbbbbmmm0mm00mmmm"
                                  "4444444444444444mmmmmmmmmmmmmmmm000mbm00000mbmmmmmmmmmmmmmbmmmmm"
                                  "mmbmbbbm00000000mmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmmm";

static Code *past_operand(Code *at) {
    int mode = *at >> 6, base = *at++ & 7;
    if (mode != 3 && base == 4)
        base = *at++ & 7;
    return at + (mode == 1 ? 1 : mode == 2 || (!mode && base == 5) ? 4 : 0);
}

/* Keeps track of the constants in registers. `at` is just past the opcode. */
static void follow(long held[16], int opcode, int rex, Code *at) {
    int32_t constant;
    int named = (*at >> 3 & 7) | (rex & 4) << 1, other = (*at & 7) | (rex & 1) << 3;
    bool has_other = *at >= 0xc0;
    memcpy(&constant, at + (opcode == 0xc7), sizeof constant);
    if ((opcode & ~7) == 0xb8)
        held[(opcode & 7) | (rex & 1) << 3] = (uint32_t)constant;
    else if (opcode == 0xc7 && has_other)
        held[other] = (uint32_t)constant;
    else if ((opcode == 0x89 || opcode == 0x31) && has_other)
        held[other] = opcode != 0x89 ? 0 : held[named] < 0 ? UNKNOWN : held[named];
    else if (opcode == 0x8b || opcode == 0x8d || (opcode == 0x63 && rex))
        held[named] = has_other && held[other] >= 0 ? held[other] : UNKNOWN;
    else if (opcode == 0xc3 || opcode == 0xe8 || opcode == 0xe9 || opcode == 0xeb)
        memset(held, NO_CALL, 16 * sizeof *held);
}

static Code *past_instruction(Code *at, long held[16]) {
    int long_bytes = 4, rex = 0;
    for (Code *first = at; first_page[*at] == 'p' && at < first + 14; at++) {
        long_bytes = *at == 0x66 ? 2 : *at >> 3 == 9 ? 4 : long_bytes;
        rex = *at >> 4 == 4 ? *at : 0;
    }
    int opcode = *at++, page = 0;
    if (opcode == 0x0f) {
        page = *at == 0x38 ? 2 : *at == 0x3a ? 3 : 1;
        at += page > 1;
    } else if (opcode == 0xc5 || opcode == 0xc4 || opcode == 0x62) { /* For vectors. */
        page = opcode == 0xc5 ? 1 : *at & 7;
        at += opcode == 0xc5 ? 1 : opcode == 0xc4 ? 2 : 3;
    }
    int form = !page ? first_page[opcode] : page == 1 ? second_page[*at] : page == 3 ? 'b' : 'm';
    at += !!page;
    if ((opcode | 1) == 0xf7 && !(*at & 0x30))
        form = opcode & 1 ? 'z' : 'b';
    follow(held, form == '!' ? 0xc3 : opcode, rex, at);
    if (strchr("mbz", form))
        return past_operand(at) + (form == 'b' ? 1 : form == 'z' ? long_bytes : 0);
    if (form == 'v')
        return at + (opcode >= 0xb8 && rex & 8 ? 8 : long_bytes);
    return at + (form >= '0' && form <= '9' ? form - '0' : 0);
}

/* The bytes may lie inside another instruction. Decoding falls into step within a few of those. */
static long number_of_call(Code *start, Code *call) {
    long held[16];
    memset(held, NO_CALL, sizeof held);
    Code *at = call - start > RUN_UP_BYTES ? call - RUN_UP_BYTES : start;
    while (at < call)
        at = past_instruction(at, held);
    return at == call ? *held : NO_CALL;
}

#else

#define CALL "\x01\0\0\xd4"

static long number_of_call(Code *start, Code *call) {
    if ((uintptr_t)call % 4)
        return NO_CALL;
    for (const uint32_t *at = (void *)call; (Code *)--at >= start && call - (Code *)at < 48;) {
        if ((*at & 31) == 8) /* It sets the register for the number. */
            return (*at & 0x7fe00000) == 0x52800000 ? (long)(*at >> 5 & 0xffff) : UNKNOWN;
    }
    return UNKNOWN;
}

#endif

static bool may_change_file(long number) {
    if (find_file_call(number))
        return find_file_call(number)->action <= TRUNCATES;
    const PathCall *call = find_path_call(number);
    return call && call->action != LOOKS && call->action != LOOKS_AT_LINK &&
           call->action != READS_LINK && call->action != IS_MISSING;
}

static bool has_own_calls(Code *start, size_t size, bool minds_unknown) {
    Code *end = start + size;
    for (Code *at = start; (at = memmem(at, end - at, CALL, sizeof CALL - 1)); at++) {
        long number = number_of_call(start, at);
        if (number == UNKNOWN ? minds_unknown : may_change_file(number))
            return true;
    }
    return false;
}

static bool scan(Code *image, size_t size, bool is_program) {
    const Elf64_Ehdr *header = (void *)image;
    const Elf64_Shdr *sections = (void *)(image + header->e_shoff);
    if (size < sizeof *header || memcmp(image, ELFMAG, SELFMAG) || header->e_shoff > size ||
        header->e_shnum * sizeof *sections > size - header->e_shoff)
        return false;
    for (const Elf64_Shdr *each = sections; each < sections + header->e_shnum; each++)
        if (each->sh_flags & SHF_EXECINSTR && each->sh_offset < size &&
            each->sh_size < size - each->sh_offset &&
            has_own_calls(image + each->sh_offset, each->sh_size, is_program))
            /* A sanitizer's are for its reports, and it cannot work under a tracer. */
            return !memmem(image, size, "__sanitizer_set_report_path", 27);
    return false;
}

/* In a program, a call whose number cannot be told counts too: it then only runs more slowly. In
 * libraries those are common, for locks. */
bool makes_own_calls(int file, bool is_program) {
    struct statx status;
    if (describe(file, "", 0, &status))
        return false;
    char *answer = &(char){0};
    if (take_log_lock()) {
        answer = SLOT(char, SCANNED, inode_of(&status)->serial, nanoseconds_of(status.stx_ctime),
                      is_program);
        give_log_lock();
    }
    long image = *answer ? -1 : RAW(mmap, 0, status.stx_size, PROT_READ, MAP_PRIVATE, file, 0);
    if (image >= 0) {
        *answer = scan((Code *)image, status.stx_size, is_program) ? 'y' : 'n';
        RAW(munmap, image, status.stx_size);
    }
    return *answer == 'y';
}

/* For `observer.py`. */
bool tessel_log_makes_own_calls(const char *library) {
    int file = RAW(openat, AT_FDCWD, library, O_RDONLY | O_CLOEXEC | O_NONBLOCK);
    bool does = file >= 0 && makes_own_calls(file, false);
    RAW(close, file);
    return does;
}
