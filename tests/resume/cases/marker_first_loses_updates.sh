# A loop writes each member's marker, runs a program, and has a task update a file.
# A resume skips the marked members, but undoes some of their updates. CONTROL=1 leaves the program out.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"
up
printf 0 > bal
cat > job.py <<P
import os, tessel
@tessel.task
def add(path: tessel.ReadWriteFile):
    with open(path, "a") as file:
        file.write("+")
for m in range(4):
    if os.path.exists(f"claim{m}"):
        continue
    open(f"claim{m}", "w").close()
    os.system("true")
    add("bal")
    if m == 1 and os.path.exists("$D/stop"):
        raise RuntimeError("stop here")
P
[ "$CONTROL" ] && sed -i /os.system/d job.py
stopped "$T" run job.py
timeout 60 "$T" run job.py; status=$?; got=$(cat bal)
[ "$status $got" = "0 0++++" ]
verdict $? "exit $status, bal is $got; line by line: 0++++"
