#: Lost data
#: Repeatable calls overwrite a cached work array or a model's, and one runs again on a resume and leaves other values. The next gets a new
#: trial, and its done readers run again with it, so random ones give other results than were printed. Make the array in each call.
#: Shows: FAULT: the synced value has changed
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; mkdir work; cd work
cat > job.py <<'P'
import functools, os, sys, tessel
work = functools.cache(dict)
@tessel.task
def simulate(member):
    if member == 2:
        os.stat(tessel.untracked("../archive"))
    work()["last"] = member
@tessel.task
def resample(result):
    return os.urandom(8).hex()
print("drawn", tessel.sync([resample(simulate(m)) for m in range(4)][3]), file=sys.stderr)
P
timeout 100 "$T" run job.py 2>&1 | grep ^drawn > ../first || broken "nothing was drawn"; touch ../archive
timeout 100 "$T" run job.py 2> ../err || broken "the resume failed"
grep -qxFf ../first ../err; verdict $? "the synced value has changed"
