#: Wrong answers
#: A dynamically linked program that the script runs may make its own system calls, as some in Rust do. A resume does not
#: undo what those changed. Link it statically, or make it a task.
#: Shows: FAULT: 2 rows
# A program appends to a table with no call of libc. It ends with status 4, so it is not replayed. Right: one row.
. "$(dirname "$0")/lib.bash"
[ "$(uname -m)" = x86_64 ] || needs "an x86-64 processor"
cc -xc - -o append <<'C' || broken "no compiler"
#include <fcntl.h>
#include <sys/syscall.h>
static long call(long number, long a, long b, long c) {
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
    return number;
}
int main(void) { return call(SYS_write, call(SYS_open, (long)"rows", O_WRONLY | O_APPEND, 0), (long)"row\n", 4); }
C
cat > job.py <<'P'
import os, subprocess, tessel
subprocess.Popen(["./append"]).wait()
if os.path.exists("stop"):
    raise RuntimeError("stop here")
P
touch rows; up --nodes 2 --slots 1
stopped "$T" run job.py
"$T" run job.py
[ "$(wc -l < rows)" = 1 ]; verdict $? "$(wc -l < rows) rows; line by line: 1"
