# The script logs through a FileHandler with delay=True. control: the run does not stop.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
cat > s.py <<'P'
import ctypes, glob, logging, os, subprocess, tessel
@tessel.task
def mean(year):
    return year + 0.5
logging.basicConfig(level=logging.INFO, handlers=[logging.FileHandler("log", delay=True)], format="%(message)s")
logging.info("%s", tessel.sync(mean(0)))
assert os.path.exists(tessel.untracked("go")), "stop here"
P
[ "$2" = control ] || { "$T" run s.py > first 2> err; grep -q "stop here" err || broken "$(cat err)"; }
touch go; "$T" run s.py > second 2> err; status=$?; tail -3 err; got=$(xargs < log)
[ "$status $got" = "0 0.5" ]; verdict $? "exit $status, $got; line by line: 0.5"
