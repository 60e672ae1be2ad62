#: Wrong answers
#: A run that starts again with calls in the script runs their done ones again, and says so. If they are not repeatable,
#: its results differ from those that it had put in files or on standard error. Seed each task.
#: Shows: FAULT: 2 values were logged
. "$(dirname "$0")/job.bash"
cat > job.py <<'P'
import os, sys, tessel
member = tessel.task(lambda number: (n for n in ()) if number else os.urandom(8).hex())
for number in range(2):
    print("member", number, tessel.sync(member(number)), file=sys.stderr)
P
count=$(run job.py 2>&1 | grep "^member 0" | sort -u | wc -l)
[ "$count" = 1 ]; verdict $? "$count values were logged"
