# A resume saves no rows of a file that both runs have removed.
# With `control`, no task appends.
. "$(dirname "$0")/../../open_bugs/scripts/job.bash"
echo old > table
cat > job.py <<P
import os, tessel
@tessel.task
def add():
    with open("table", "a") as file:
        file.write("row\n")
@tessel.task
def remove():
    os.remove("table")
if not "$CONTROL":
    add()
tessel.barrier()
remove()
tessel.barrier()
if os.path.exists(tessel.untracked("$D/ctl/stop")):
    raise SystemExit(3)
P
touch ../ctl/stop; stops job.py; rm ../ctl/stop
finishes job.py 2> ../err; cat ../err
! grep -q "earlier content of .*tessel-undo" ../err; verdict $? "the resume names $(grep -c "earlier content" ../err) of its own files"
