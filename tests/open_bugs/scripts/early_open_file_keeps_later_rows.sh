#: Wrong answers
#: A task's failure ends the run. Under plain `python`, a file that was opened before `import tessel` keeps the
#: script's later writes. Import Tessel first, or use `tessel run`.
#: Shows: FAULT: the rows are 0 1 2
# See journal/back-to-a-call.md. Right: one row, or a notice that names the file.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir w; cd w
cat > s.py <<'P'
rows = open("rows", "w")
import time, tessel
@tessel.task
def member(number):
    time.sleep(1)
    assert number, "blown up"
for number in range(3):
    print(number, file=rows)
    member(number)
P
timeout 60 "$PYTHON" s.py 2> "$D/err"; grep -q "blown up" "$D/err" || broken "$(cat "$D/err")"
cat "$D/err"; rows=$(xargs < rows)
[ "$rows" = 0 ] || grep -q "rows may hold" "$D/err"; verdict $? "the rows are $rows; line by line: 0"
