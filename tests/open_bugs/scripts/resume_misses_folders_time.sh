#: Wrong answers
#: A done task that read a folder's time is not run again when only that time has changed. Pass it the time.
#: Shows: FAULT: printed 1000
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir -p w/in; cd w; touch in/a; touch -d @1000 in
cat > s.py <<P
import os, tessel
@tessel.task
def age(folder: tessel.ReadDir):
    return int(os.path.getmtime(folder))
print(age("in"))
tessel.barrier()
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
stopped "$T" run s.py; touch -d @2000 in
got=$(timeout 60 "$T" run s.py) || broken "the resume failed"
[ "$got" = 2000 ]; verdict $? "printed $got"
