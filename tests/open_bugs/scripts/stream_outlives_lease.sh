#: Correct scripts that are refused
#: A resume, if all of the job's processes died at once while a mapping, a C stream or a static program was writing. Add `--undo`.
#: Shows: FAULT: exit 1: .*so has someone else
# The watcher is killed. The script later writes through a mapping, with no call that could be logged, and is killed
# too. Right: the resume undoes that.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir w; cd w; printf 0 > state
cat > s.py <<'P'
import mmap, os, time, tessel
from tessel.undo import finding, records, survivors
run = finding.find(finding.Job(os.getcwd(), "s.py")).standing()
state = mmap.mmap(os.open("state", os.O_RDWR), 1)
while not run.entry.number and (survivors.is_held(watch := f"{run.folder}/watch") or time.time_ns() < run.log[records.Head.LEASE] + 10**8):
    survivors.kill(watch)
state[0] += 1
if not run.entry.number:
    os.kill(os.getpid(), 9)
P
"$T" run s.py; [ "$? $(cat state)" = "137 1" ] || broken "the first run was not killed"
"$T" run s.py 2> "$D/err"; status=$?
[ "$status $(cat state)" = "0 1" ]; verdict $? "exit $status: $(cat "$D/err")"
