# A program handles SIGBUS only if nobody else does, and finds Tessel's handler there.
. "$(dirname "$0")/lib.bash"
unset TESSEL_CLUSTER; ulimit -c 0
cat > model.c <<'C'
#include <fcntl.h>
#include <signal.h>
#include <sys/mman.h>
#include <unistd.h>
static void leave(int number) { _exit(3); }
int main(int count, char **words) {
    int file = open(words[1], O_RDWR | O_CREAT, 0644);
    char *map = mmap(0, 10, PROT_WRITE, MAP_SHARED, file, 0);
    struct sigaction old;
    if (!sigaction(SIGBUS, 0, &old) && old.sa_handler == SIG_DFL) signal(SIGBUS, leave);
    return map[0] = 0;
}
C
cc model.c -o model || broken "no C compiler"
cat > job.py <<'P'
import subprocess, tessel
@tessel.task
def simulate(out: tessel.WriteFile):
    return subprocess.run(["./model", out]).returncode
print(tessel.sync(simulate("out")))
P
want=$("$T" run --sequential job.py) && rm out || broken "line by line failed"
got=$(timeout 60 "$T" run job.py)
[ "$got" = "$want" ]
verdict $? "the program's status is $got; line by line: $want"
