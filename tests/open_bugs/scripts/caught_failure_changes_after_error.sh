#: Wrong answers
#: The script catches a task's failure, and later ends with an error of its own: the resume tries that task
#: again, and may take the other branch.
#: Shows: FAULT: first run: forcing 1.0; resume: forcing 1.5, exit 0
# A download fails once, and the script catches that and uses a fallback. Later it ends with an error of its own,
# and the same command is run. By then the download would work. Right: the resume prints what the first run printed.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
cat > job.py <<'P'
import os, tessel
SIDE = tessel.untracked(os.path.abspath("side"))
@tessel.task
def download():
    if os.path.exists(SIDE + "/server-is-down"):
        raise ConnectionError("no answer")
    return 1.5
try:
    forcing = download()
except ConnectionError:
    forcing = 1.0
print("forcing", tessel.sync(forcing))
if os.path.exists(SIDE + "/stop"):
    raise RuntimeError("stop here")
P
mkdir side; touch side/stop; [ "$2" = control ] || touch side/server-is-down
timeout 60 "$T" run job.py > first 2> err; grep -q "stop here" err || broken "$(cat err)"
rm side/*
timeout 60 "$T" run job.py > second; status=$?
[ $status = 0 ] && cmp -s first second
verdict $? "first run: $(cat first); resume: $(cat second), exit $status"
