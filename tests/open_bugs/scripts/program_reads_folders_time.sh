#: Wrong answers
#: A done task is not run again if its program or compiled code read a folder's time, and only that has changed. The
#: resume says so. Declare it `ReadDir`.
#: Shows: FAULT: printed 1000
# See journal/folders-times.md: `test -d` makes the same call.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir -p w/in; cd w; touch in/a; touch -d @1000 in
cat > s.py <<P
import os, subprocess, tessel
@tessel.task
def age():
    return int(subprocess.check_output(["date", "+%s", "-r", "in"]))
print(age())
tessel.barrier()
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
stopped "$T" run s.py; touch -d @2000 in
got=$(timeout 60 "$T" run s.py 2> "$D/err") || broken "the resume failed"
[ "$got" = 2000 ] || grep -q "in has another time" "$D/err" || broken "it was silent: $(cat "$D/err")"
[ "$got" = 2000 ]; verdict $? "printed $got"
