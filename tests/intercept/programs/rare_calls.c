/* Changes files by the ways that libc has of its own. */
#define _GNU_SOURCE
#include <aio.h>
#include <fcntl.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int count, char **words, char **environment) {
    int large = open("large", O_RDWR), source = open("a", O_RDONLY), failed = 0, line[2], status;
    struct aiocb request = {.aio_fildes = large, .aio_buf = "aio", .aio_nbytes = 3, .aio_offset = 1 << 17};
    failed |= aio_write(&request) || aio_suspend((const struct aiocb *[]){&request}, 1, NULL);
    failed |= pwritev(large, &(struct iovec){"parts", 5}, 1, 2 << 17) != 5;
    failed |= copy_file_range(source, &(off_t){0}, large, &(off_t){3 << 17}, 3, 0) != 3;
    failed |= lseek(large, 4 << 17, SEEK_SET) < 0 || sendfile(large, source, NULL, 3) != 3;
    failed |= fallocate(large, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 5 << 17, 4096);
    failed |= pipe(line) || write(line[1], "pipe", 4) != 4 ||
              splice(line[0], NULL, large, &(off_t){6 << 17}, 4, 0) != 4;
    failed |= syscall(SYS_pwrite64, large, "number", 6, 7 << 17) != 6 || posix_fallocate(large, 0, 4 << 20);
    failed |= dprintf(open("d/x", O_WRONLY), "printed") < 0;
    failed |= mkstemp((char[]){"madeXXXXXX"}) < 0 || !mkdtemp((char[]){"folderXXXXXX"});
    pid_t child;
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addopen(&actions, 1, "b", O_WRONLY | O_TRUNC, 0);
    posix_spawn_file_actions_addopen(&actions, 2, "log", O_WRONLY | O_CREAT | O_EXCL, 0644);
    failed |= posix_spawnp(&child, "echo", &actions, NULL, (char *[]){"echo", "spawned", NULL}, environment);
    failed |= wait(&status) < 0 || status;
    return failed || dup2(open("a", O_WRONLY), 1) < 0 || puts("x") < 0;
}
