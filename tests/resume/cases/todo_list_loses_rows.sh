# A script lists the members whose output is missing, then runs a program and appends a row for each.
# A resume skips the finished members, and drops their rows. CONTROL=1 skips by an `if` in the loop.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"
up
cat > job.py <<P
import os, tessel
@tessel.task
def score(member):
    return member * 10
todo = [m for m in range(3) if not os.path.exists(f"out{m}.txt")]
for member in todo:
    os.system(f"echo {member} > out{member}.txt")
    with open("rows.csv", "a") as file:
        file.write(f"{tessel.sync(score(member))}\n")
    if member == 1 and os.path.exists("$D/stop"):
        raise RuntimeError("stop here")
P
[ "$CONTROL" ] && sed -i '/^todo/d; s/^for member in todo:/for member in range(3):\n    if os.path.exists(f"out{member}.txt"): continue/' job.py
stopped "$T" run job.py
timeout 60 "$T" run job.py; status=$?; got=$(xargs < rows.csv)
[ "$status $got" = "0 0 10 20" ]
verdict $? "exit $status, rows: $got; line by line: 0 10 20"
