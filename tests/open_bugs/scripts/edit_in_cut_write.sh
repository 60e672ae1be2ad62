#: Wrong answers
#: A kill of the whole run cuts a write short, and someone else changes that write's own bytes between its start and the next check:
#: about a second later, or more in a job with very many files. The resume undoes that change unasked, saves the file, and says that it could not tell.
#: Shows: (?s)FAULT: exit 0, out is 10.*killed as it wrote.*an earlier content of
# See journal/limits/edits-in-cut-writes.md. With `twin`, nobody else writes. This ends the watcher and seals in its place, so that the edit comes first.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir w; cd w; printf 00 > out
cat > s.py <<P
import ctypes, fcntl, os, tessel
from tessel.paths import transaction
from tessel.undo import survivors
file = os.open("out", os.O_RDWR)
if not os.path.exists(tessel.untracked("$D/killed")):
    while survivors.kill(f"{transaction.current.run.log_folder}/watch"):
        pass
    libc = ctypes.CDLL(None)  # The kernel sends SIGKILL from within the write.
    libc.inotify_add_watch(events := libc.inotify_init(), b"out", 2)
    fcntl.fcntl(events, fcntl.F_SETOWN, os.getpid()); fcntl.fcntl(events, fcntl.F_SETSIG, 9)
    fcntl.fcntl(events, fcntl.F_SETFL, os.O_ASYNC)
os.write(file, b"2" if "$2" == "twin" else b"1")
P
"$T" run s.py; [ $? = 137 ] || broken "it was not killed"
touch "$D/killed"
case "$2" in twin) ;; beside) printf 12 1<> out ;; *) printf 2 1<> out ;; esac
right=$(cat out)
"$PYTHON" - <<'P' || broken "it was not sealed"
import os, threading
from tessel.undo import finding, watcher
run = finding.find(finding.Job(os.getcwd(), "s.py")).standing()
watcher._await_end(run, os.open(f"{run.folder}/alive", os.O_RDWR), threading.Event())
watcher._seal(run, "/proc/self/cwd")
P
timeout 120 "$T" run s.py; status=$?
[ "$(cat out)" = "$right" ]; verdict $? "exit $status, out is $(cat out)"
