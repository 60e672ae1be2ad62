#: Wrong answers
#: A task's failure ends the run. A file that was open at that call keeps the script's later writes until the resume,
#: if a library such as `gzip` holds it, it has two handles, or a `finally` is around the call. What a library's generator
#: cleans up in a later turn of the loop stays too. The run names the file.
#: Shows: (?s)FAULT: the rows are 0 1 2.*may hold what the script wrote after
# Lines after a call that will fail may already have run. See journal/back-to-a-call.md.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir w; cd w
cat > s.py <<'P'
import gzip, os, time, tessel
SCRIPT, GO = os.getpid(), tessel.untracked(os.path.abspath("../go"))
@tessel.task
def member(number):
    while os.getpid() != SCRIPT and not os.path.exists(GO):
        time.sleep(0.01)
    assert number, "blown up"
with gzip.open("rows.gz", "wt") as rows:
    for number in range(3):
        print(number, file=rows)
        member(number)
    os.mkdir(GO)
P
timeout 60 "$T" run s.py 2> "$D/err"; grep -q "blown up" "$D/err" || broken "$(cat "$D/err")"
cat "$D/err" >&2; rows=$(zcat rows.gz | xargs)
[ "$rows" = 0 ]; verdict $? "the rows are $rows; line by line: 0"
