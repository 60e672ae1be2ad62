#: Wrong answers
#: After an upgrade, done tasks keep the results that the old release got wrong. Use `--fresh`.
#: Shows: FAULT: exit 0, \[\] 
# A job is stopped under 0.1.0, which lost tasks' log records. It is resumed under this release.
# Right: the sequential output, or a clear error. The fault: 0.1.0's wrong outcome is kept, with exit 0.
. "$(dirname "$0")/lib.bash"; old=$TESSEL_010; [ -x "$old" ] || broken "no 0.1.0"
cat > job.py <<'P'
import logging, os, numpy as np, tessel
logging.basicConfig(filename="run.log", filemode="w", level=logging.INFO)
@tessel.task
def note():
    logging.info("calibrated")
@tessel.task
def set_up():
    np.set_printoptions(precision=2)
@tessel.task
def fetch(path: tessel.WriteFile):
    open(path, "w").close()
    os.utime(path, (5, 5))
note(), set_up(), fetch("data.txt")
tessel.barrier()
if os.path.exists("stop"):
    raise RuntimeError("stop here")
print(open("run.log").read().split(), np.array([1 / 3]), os.path.getmtime("data.txt"))
P
want=$("$T" run --sequential job.py); rm data.txt
unset TESSEL_CLUSTER
touch stop; timeout 60 "$old" run job.py 2> err; grep -q "stop here" err || broken "$(cat err)"; rm stop
got=$(timeout 60 "$T" run job.py 2> err); status=$?; cat err
[ "$status $got" = "0 $want" ] || { [ $status = 1 ] && [ -z "$got" ] && grep -q '^tessel\|TaskMisuse' err; }
verdict $? "exit $status, $got; sequential: $want"
