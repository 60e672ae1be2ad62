#: Wrong answers
#: A task's failure ends the run, and the call is in a loop's `try`. If the `finally` changes files only in a later
#: turn, that change stays until the resume. Sync inside the `try`.
#: Shows: FAULT: the files are: marker s.py
# See journal/back-to-a-call.md.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir w; cd w
cat > s.py <<'P'
import time, tessel
@tessel.task
def member(number):
    time.sleep(1)
    assert number, "blown up"
for number in range(2):
    try:
        member(number)
    finally:
        if number:
            open("marker", "w").close()
P
timeout 60 "$T" run s.py 2> "$D/err"; grep -q "blown up" "$D/err" || broken "$(cat "$D/err")"
cat "$D/err"; [ ! -e marker ]; verdict $? "the files are:" *
