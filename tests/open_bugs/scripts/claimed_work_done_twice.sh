# The script claims each member by a rename (or, with HOW=link, by making a link), skips those that it cannot claim, and has a
# program add the member to a table. It stops half way. `control`: it does not stop. Right: each member is there once.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir -p exp/todo exp/taken; cd exp; touch todo/{0,1,2}; echo 'echo $1 >> table' > ingest.sh
claim=rename; [ "$HOW" = link ] && claim=symlink
cat > study.py <<P
import os, subprocess, tessel
@tessel.task
def square(x): return x * x
for member in range(3):
    try:
        os.$claim(f"todo/{member}", f"taken/{member}")
    except (FileNotFoundError, FileExistsError):
        continue
    subprocess.run(["sh", "ingest.sh", str(square(member))], check=True)
    if member == 1 and os.path.exists("$D/stop"):
        raise RuntimeError("stop here")
P
[ "$2" = control ] || stopped "$T" run study.py
timeout 60 "$T" run study.py; status=$?; got=$(echo $(cat table))
[ "$status $got" = "0 0 1 4" ]
verdict $? "exit $status, the table has: $got; line by line: 0 1 4"
