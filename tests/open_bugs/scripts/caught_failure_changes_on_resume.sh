# A download fails once, the script catches that and uses a fallback, and 40 later tasks are done and
# synced. The script is killed, and the same command is run. By then the download would work.
# Right: the resume prints what the first run printed, and runs none of the 40 again.
# control: the download does not fail.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=4
cat > job.py <<'P'
import os, sys, time, numpy as np, tessel
SIDE = tessel.untracked(os.path.abspath("side"))
@tessel.task
def download():
    if os.path.exists(SIDE + "/server-is-down"):
        raise ConnectionError("no answer")
    return 1.5
@tessel.task
def climatology():
    return 1.0
@tessel.task
def member(number):  # It does not depend on the download.
    with open(SIDE + "/attempts", "a") as log:
        print(number, file=log)
    return int(np.random.default_rng().integers(10**6))
try:
    forcing = download()
except ConnectionError:
    forcing = climatology()
print("forcing", tessel.sync(forcing))
print("total", sum(tessel.sync([member(number) for number in range(40)])), flush=True)
print("synced", file=sys.stderr, flush=True)
time.sleep(3)  # The rest of the study.
P
mkdir side; [ "$2" = control ] || touch side/server-is-down
"$T" run job.py > first 2> err1 & script=$!; started+=($script)
for _ in $(seq 1200); do grep -qsx synced err1 && break; sleep 0.02; done
kill -9 $script; wait $script 2> /dev/null; sleep 1
grep -q ^total first || broken "the first run printed no total: $(cat err1)"
rm -f side/server-is-down; : > side/attempts
timeout 60 "$T" run job.py > second 2> err2; status=$?; cat err2
[ $status = 0 ] && [ ! -s side/attempts ] && cmp -s first second
verdict $? "first run: $(xargs < first); resume: $(xargs < second), exit $status; $(wc -l < side/attempts) of 40 done tasks ran again"
