# A job whose script appends rows stops half way. Then `--check`, and then the resume. control: no --check.
# Right: the resume leaves each row once, or twice if --check ran to its end too.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
cat > s.py <<P
import os, tessel
@tessel.task
def simulate(member):
    return member + 1
for member in range(4):
    with open("table.csv", "a") as table:
        table.write(f"{tessel.sync(simulate(member))}\n")
    if member == 1 and os.path.exists("$D/stop"):
        raise RuntimeError("stop here")
P
echo title > table.csv; stopped "$T" run s.py
[ "$2" = control ] || "$T" run --check s.py
timeout 60 "$T" run s.py; status=$?; got=$(xargs < table.csv)
[ "$got" = "title 1 2 3 4" ] || [ "$got" = "title 1 2 3 4 1 2 3 4" ]; verdict $? "exit $status, the table holds: $got"
