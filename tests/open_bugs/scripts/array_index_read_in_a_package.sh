#: Wrong answers
#: A batch array's index is read by a program, by an installed package, by a module that no `import` line names, or by a computed name. Its
#: tasks are then one job. Those that overlap are refused, and a later one removes a stopped one's rows from a shared
#: table, with a notice of where they are saved. Pass the index as an argument.
#: Shows: FAULT: the table has header 1 *\n
# Member 0 adds its row and then fails. Member 1 runs next. control: the module lies beside the script.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir -p work/model; cd work; echo header > table.csv
if [ "$2" = control ]; then module=settings; else module=model.settings; fi
printf 'import os\nMEMBER = int(os.environ["SLURM_ARRAY_TASK_ID"])\n' > "${module/.//}.py"
cat > member.py <<P
import os, tessel
MEMBER = __import__("importlib").import_module("$module").MEMBER
@tessel.task
def simulate(member):
    return member * 1
with open("table.csv", "a") as table:
    print(simulate(MEMBER), file=table)
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
SLURM_ARRAY_TASK_ID=0 stopped "$T" run member.py
SLURM_ARRAY_TASK_ID=1 timeout 60 "$T" run member.py || broken "member 1 failed"
rows=$(xargs < table.csv); [ "$rows" = "header 0 1" ]; verdict $? "the table has $rows"
