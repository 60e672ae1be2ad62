/* Appends to a file with no call of libc. */
#include <fcntl.h>
#include <sys/syscall.h>

static inline long call(long number, long a, long b, long c) {
#ifdef __x86_64__
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
    return number;
#else
    register long x8 __asm__("x8") = number, x0 __asm__("x0") = a;
    register long x1 __asm__("x1") = b, x2 __asm__("x2") = c;
    __asm__ volatile("svc 0" : "+r"(x0) : "r"(x8), "r"(x1), "r"(x2) : "memory");
    return x0;
#endif
}

int main(void) {
    long file = call(SYS_openat, AT_FDCWD, (long)"a", O_WRONLY | O_APPEND);
    return call(SYS_write, file, (long)"row\n", 4) != 4;
}
