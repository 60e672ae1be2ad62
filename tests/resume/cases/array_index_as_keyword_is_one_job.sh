# An array's index that is a keyword argument, on a line of its own, makes a job. With FORM=print, it is inside a print.
# control: the same call on one line.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER
mkdir work; cd work; echo header > table.csv
call='result = simulate(
        seed=int(os.environ["SLURM_ARRAY_TASK_ID"]),
    )
    print(result, file=table)'
[ "$FORM" = print ] && call='print(simulate(int(os.environ["SLURM_ARRAY_TASK_ID"])), file=table)'
[ "$CONTROL" ] && call='result = simulate(seed=int(os.environ["SLURM_ARRAY_TASK_ID"])); print(result, file=table)'
cat > member.py <<P
import os, tessel
@tessel.task
def simulate(*numbers, **settings):
    return sum([*numbers, *settings.values()])
with open("table.csv", "a") as table:
    $call
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
SLURM_ARRAY_TASK_ID=0 stopped "$T" run member.py
SLURM_ARRAY_TASK_ID=1 timeout 60 "$T" run member.py || broken "member 1 failed"
rows=$(xargs < table.csv); [ "$rows" = "header 0 1" ]; verdict $? "the table has $rows"
