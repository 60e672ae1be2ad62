# A job that adds rows with times stops. A run line by line follows, and then the resume. Right: two whole runs' rows.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"
unset TESSEL_CLUSTER; mkdir work && cd work || broken setup
cat > ../s.py <<P
import os, time, tessel
@tessel.task
def run(member):
    return member
for member in range(4):
    if member == 2 and os.path.exists("$D/stop"):
        raise RuntimeError("stop here")
    result = tessel.sync(run(member))
    with open("rows", "a") as rows:
        print(result, time.time(), file=rows)
P
stopped "$T" run ../s.py
timeout 50 "$T" run --sequential ../s.py || broken "the run line by line failed"
timeout 50 "$T" run ../s.py
got=$(cut -d' ' -f1 rows | tr -d '\n')
[ "$got" = 01230123 ]; verdict $? "members $got; two runs in turn: 01230123"
