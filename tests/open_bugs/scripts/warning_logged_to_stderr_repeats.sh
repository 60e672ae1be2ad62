#: Wrong answers
#: With `logging.captureWarnings` and a log on standard error, each task logs a warning that line by line is
#: logged once.
#: Shows: FAULT: exit 0, WARNING WARNING
# Warnings go to a log on standard error, and each task raises the same one. control: the script calls it, as no task.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=2
mkdir plain job; cat > s.py <<'P'
import logging, time, warnings, tessel
logging.basicConfig(format="%(levelname)s")
logging.captureWarnings(True)
@tessel.task
def run(member):
    time.sleep(0.3)
    warnings.warn("CFL number over 1")
for member in range(4):
    run(member)
P
[ "$2" != control ] || sed -i '/^@tessel/d' s.py
(cd plain && "$T" run --sequential ../s.py 2>&1 | grep WARNING > out) || broken "it fails line by line"
(cd job && set -o pipefail && "$T" run ../s.py 2>&1 | grep WARNING > out); status=$?
[ $status = 0 ] && diff -r plain job; verdict $? "exit $status, $(cat job/* | xargs); line by line: $(cat plain/* | xargs)"
