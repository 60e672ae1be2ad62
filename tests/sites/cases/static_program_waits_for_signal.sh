# A static program takes a signal from outside by `sigwait`, and stops early. Its call runs again.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER; mkdir work signs; cd work
cc -static -xc - -o model <<C || needs "a compiler"
#include <signal.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
int main(void) {
    sigset_t all;
    char pid[16];
    int number;
    sigfillset(&all), sigprocmask(SIG_BLOCK, &all, NULL);
    sprintf(pid, "%d", getpid());
    if (symlink(pid, "$D/signs/pid"))
        return puts("all") < 0;
    mkdir("$D/signs/began", 0700), sigwait(&all, &number);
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
