#: Hangs, crashes, stopped jobs and slowness
#: A static program stops twice at each read if an older file is at one of its task's `WriteFile` paths. Very many small reads then
#: take a hundred times as long. Remove the older file first, or link the program dynamically.
#: Shows: FAULT: 2000 reads stopped
# control: there is no older file.
. "$(dirname "$0")/job.bash"
cat > model.c <<'C'
#include <fcntl.h>
#include <stdio.h>
#include <sys/resource.h>
#include <unistd.h>
int main(void) {
    struct rusage before, after;
    int file = open("/dev/zero", O_RDONLY), byte;
    getrusage(RUSAGE_SELF, &before);
    for (int n = 0; n < 2000; n++) read(file, &byte, 1);
    getrusage(RUSAGE_SELF, &after);
    fprintf(fopen("out", "w"), "%ld", after.ru_nvcsw - before.ru_nvcsw);
}
C
cc -w -static model.c -o model || needs "a static C library"
cat > job.py <<'P'
import subprocess, tessel
@tessel.task
def simulate(out: tessel.WriteFile):
    subprocess.run("./model", check=True)
simulate("out")
P
[ "$CONTROL" ] || echo old > out
finishes job.py
[ "$(cat out)" -lt 2000 ]; verdict $? "2000 reads stopped it $(cat out) times"
