#: Wrong answers
#: A static program takes a signal from outside by `signalfd`, or in any way where `ptrace` is forbidden, and stops early.
#: Its call counts as done. Have the task check its work.
#: Shows: FAULT: exit 0, the model printed 'cut short'
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; mkdir work signs; cd work
cc -static -xc - -o model <<C || needs "a compiler"
#include <signal.h>
#include <stdio.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <unistd.h>
int main(void) {
    sigset_t all;
    char pid[16];
    struct signalfd_siginfo info;
    sigfillset(&all), sigprocmask(SIG_BLOCK, &all, NULL);
    sprintf(pid, "%d", getpid());
    if (symlink(pid, "$D/signs/pid"))
        return puts("all") < 0;
    mkdir("$D/signs/began", 0700), read(signalfd(-1, &all, 0), &info, sizeof info);
    return puts("cut short") < 0;
}
C
cat > job.py <<P
import subprocess, tessel
tessel.untracked("$D/signs")
tessel.task(subprocess.check_call)("./model")
P
timeout 200 "$T" run job.py > ../out & script=$!
await ../signs/began; kill "$(readlink ../signs/pid)"; wait $script; status=$?
[ "$status $(cat ../out)" = "0 all" ]; verdict $? "exit $status, the model printed '$(cat ../out)'"
