# The cluster is restarted while a script is paused. Right: `discard --all` leaves its job.
. "$(dirname "$0")/lib.bash"
cat > job.py <<'P'
import time, tessel
@tessel.task
def square(x):
    return x * x
tessel.sync(square(3))
open("stored", "w").close()
time.sleep(100)
P
up --nodes 2 --slots 1; "$T" run job.py & script=$!; started+=($script); await stored
paused="$script $(pgrep -P $script)"; started+=($paused); kill -STOP $paused
"$T" down > /dev/null; up; "$T" jobs | grep -q job.py || broken "the job is not listed"
"$T" discard --all; "$T" jobs | grep -q job.py; verdict $? "the jobs: $("$T" jobs)"
