/* Changes each of the test's old files in another way. It is built static and dynamic. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
    int large = open("large", O_RDWR), failed = 0;
    char *mapped = mmap(NULL, 4096, PROT_WRITE, MAP_SHARED, large, 1 << 20);
    *mapped ^= 1;
    failed |= pwrite(large, "static", 6, 70000) < 0 || ftruncate(large, 2 << 20) || fchmod(large, 0600);
    failed |= fputs("x", fopen("a", "r+")) < 0 || !fopen("made", "w") || rename("d", "e");
    if (!fork())
        execl("/bin/sh", "sh", "-c", "echo row >> e/x", NULL);
    wait(NULL);
    return failed || remove("b");
}
