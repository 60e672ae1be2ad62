#: Correct scripts that are refused
#: A resume after an upgrade, if it updates a file again whose first update the earlier release did not note, as 0.2.0
#: did not note the script's rows. Put the file back as the job found it.
#: Shows: FAULT: exit 1, the table holds: title 0 10\n
# A job of 0.2.0 whose script appends a row to a table for each member is stopped. Then the new release, and the same
# command. `control`: the first run is of the new release too. Right: each row once.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
old=$TESSEL_020; [ -x "$old" ] || broken "no 0.2.0"; [ "$2" = control ] && old=$T
cat > study.py <<P
import os, tessel
@tessel.task
def simulate(member):
    return member * 10
@tessel.task
def step(state: tessel.ReadWriteFile):
    value = int(open(state).read())
    with open(state, "w") as file:
        file.write(f"{value + 1}\n")
for member in range(4):
    step("state.txt")
    with open("table.csv", "a") as table:
        table.write(f"{tessel.sync(simulate(member))}\n")
    tessel.barrier()
    if member == 1 and os.path.exists("$D/stop"):
        raise RuntimeError("stop here")
P
echo 100 > state.txt; echo title > table.csv
stopped "$old" run study.py
timeout 60 "$T" run --old-results redo study.py 2> "$D/err"; status=$?; cat "$D/err"; got=$(xargs < table.csv)
[ "$status $got" = "0 title 0 10 20 30" ]
verdict $? "exit $status, the table holds: $got"
