#: Wrong answers
#: A job begins a shared table, with a header if the file is new, and stops. Another job adds rows, as in a batch array.
#: The resume takes the header out, and does not write it again. It says where the old table is saved. Make the table
#: beforehand.
#: Shows: FAULT: the table has 1 0
# control: member 0 has no failed first run.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir work; cd work
cat > member.py <<P
import os, tessel
member = int(os.environ["SLURM_ARRAY_TASK_ID"])
@tessel.task
def simulate(member):
    return member * 1
is_new = not os.path.exists("table.csv")
with open("table.csv", "a") as table:
    if is_new:
        print("header", file=table)
    print(simulate(member), file=table)
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
[ "$2" = control ] || SLURM_ARRAY_TASK_ID=0 stopped "$T" run member.py
SLURM_ARRAY_TASK_ID=1 timeout 60 "$T" run member.py || broken "member 1 failed"
SLURM_ARRAY_TASK_ID=0 timeout 60 "$T" run member.py
rows=$(xargs < table.csv); [[ $rows = "header 0 1" || $rows = "header 1 0" ]]; verdict $? "the table has $rows"
